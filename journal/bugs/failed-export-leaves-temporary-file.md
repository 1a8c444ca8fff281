# A failed export leaves a temporary file

An independent test found a partial `.NAME.tmp` after a failed `export` or `report`. `write_file_atomically` deleted it only
in the next write, and now does so after any exception. A killed process still leaves it. Cost: none.
Test: tests/storage/test_files.py.
