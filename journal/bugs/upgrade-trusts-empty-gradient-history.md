# One client's lost records unsealed a summed window

Case `upgrade_trusts_empty_gradient_history`, found by an independent check of [the inherited seals](upgrade-gives-second-sum.md).

**Symptom.** With one client on a new state directory, an upgrade and a drop still gave a second sum, which revealed an input.

**Cause.** The lowest reported count of sent gradients was taken as proof that no later sum existed.

**Fix.** An empty history is ignored, and the highest reported count applies, as in 0.3.0. A paused run keeps the seals until a change needs
the answer, so later reports count too. A directory from a stale backup still misleads if no intact client has joined by then.

**Tests.** tests/replica/coordinator/test_inherited_seals.py. **Cost.** A window with only some clients' gradients counts as summed.

**Superseded.** That rule still allowed a second sum. [A refusal has replaced it](upgrade-gives-second-sum.md), and its tests.
