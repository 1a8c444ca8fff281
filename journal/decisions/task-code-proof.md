# Every client proves the run's Task code

**Problem.** A client with the previous order of two label columns trained, and the audit passed. With one such client of four, the AUROC fell from
0.999 to 0.904. The handshake compared only the client half. The replicas' digest omitted the modules that a method imports.

## Which files

| Option | Result |
| --- | --- |
| The modules that are loaded | Differs by role: only clients run `load_dataset`, and only the leader runs `compute_loss`. |
| Every file in the Task's directory or package | A stray script at one clinic refuses it, and a helper on another path entry escapes. |
| The closure of the import statements, and what the Task's own import has run | Chosen. |

The first two were rejected by reasoning, not built. Whether a module is the user's must not depend on how it is installed. The path alone fails for a
wheel with two top-level modules, so the distributions' metadata decides for installed modules: 50 ms, once in a process.

The first rule omitted a label table in a separate wheel that does not require gpsl, and counted a library from `pip install --target` as the user's.

| Rule for a separate wheel | Result |
| --- | --- |
| Compare every imported distribution, or its version | Refuses a clinic with another Pillow. Not built. |
| It was installed from a file (`direct_url.json`) | Depends on the host: an offline clinic installs every library so. Not built. |
| It lacks a license or a URL | Misjudges 2 of the X-ray environment's 89 third-party distributions. |
| It lacks both | Misjudges none. Chosen. A wheel with either field needs `Private :: Do Not Upload`, or must require gpsl. |

## The code that runs

Hashing files proves nothing about a later import: the file may change first, and Python trusts cached bytecode if the size and the second of
modification are equal, as for `[0, 1]` and `[1, 0]`. So a process compiles the bytes that it has hashed, and refuses any other module of the user.

| Hook | Result |
| --- | --- |
| A finder in `sys.meta_path` | Misses `spec_from_file_location`. |
| An audit hook | Would also see `exec`, but runs on every call of `id`, and cannot supply the bytes. Not built. |
| Replacing `SourceFileLoader.get_code` | Chosen. |

## The Python version

`ast.dump` differs between versions, and a regular expression misreads the nested quotes of 3.12. So the tokenizer stays. The source is decoded first and gets a final
line feed, and tokens inside an f-string are ignored. Of 20,000 generated files with unusual whitespace and f-strings, 4,072 gave different results on 3.11 and 3.14 before, and none after.
348 files of PyTorch agreed both times.

## Stored runs, rankings and exports

- The digest's formula is unchanged, but it covers more. So a build also has the digest that 0.4.0 would compute, and matches a stored build by that.
- Early stopping starts a new ranking at the first evaluation under new code. Resetting it when the code is accepted would have revived a run that had stopped early.
- An export compares the digest that each state already holds, so it needs no ledger field, and is right for each checkpoint.

## Wrong guesses

- A refused client makes the run wait, so `run start --wait` never returned. Ending it when the drop guard blocks took 300 s. Before the first step it now ends after `--timeout`.
  At first any defect counted, but a corrected clinic keeps its problem until its dataset has loaded. Only a refusal of the code counts now.
- A refused client could not `--leave`. A `Leave` without a session would need a second path for the confirmation, and would bypass the check for a second process.
  So it joins without a worker, and the gateway accepts nothing else from it.
- The proof seemed to replace the fingerprint of the client half. It replaces only the hash of the `forward` methods: equal code can read a layer's argument from the environment.

**Tests.** tests/model/test_task_files.py, tests/deployment/test_task_versions.py.
