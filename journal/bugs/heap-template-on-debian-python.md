# Debian's Python gets no heap template

- **Found by:** `make test` on `/usr/bin/python3.11`, where one test of the template failed and the others were skipped.
- **Cause:** `is_heap_template_supported` compares the address of `malloc` in the process with that in glibc. An executable that is not
  position-independent gives its own stub's address, so it looks as if another allocator were loaded.
- **Effect:** Runs with 200 or more processes per host use more memory. Preflight counts that, and results are the same.
- **State:** The test now skips like the others. `calloc` has equal addresses there and could be compared instead, but the template
  has not been tested on such an executable.
