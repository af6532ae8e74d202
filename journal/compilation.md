# Compiling the core

## Problem

A tuner trial, the Halcyon week in-process, took 22 to 38 s against a target of 20 s. The profile was
flat: the top function had 5%, and the top 40 together under 60%. No local change could halve that.

## Options

- **Numba** suits the route search and the group clock, which are loops over arrays, and is used there.
  The protocol core is objects, dictionaries and callbacks.
- **Larger blocks** would cut the event count, but change the results.
- **mypyc** (chosen) compiles the strictly typed source as it is.

Same commit, idle 32-core VM, one run each, equal digests:

| Work | Interpreted | Compiled |
|---|---|---|
| Two Halcyon days, in-process | 10.5 s | 4.8 s |
| The same on processes, virtual payloads | 11.0 s | 7.4 s |
| The same, real payloads | 33.9 s | 22.5 s |
| Six hours of 1,000 nodes | 50.1 s | 40.3 s |

## Costs and failures

- One C file took 165 s to build, at `-O1` as at `-O2`. One file per module, compiled in parallel, adds
  about 25 s to an installation on 32 cores.
- mypyc trusts mypy's narrowing. An attribute that was checked for `None` and then set by a method call
  raised `TypeError` only when compiled. CI therefore runs the protocol tests on the compiled build.
- An exception from a signal handler inside compiled big-integer arithmetic aborts the process, so
  interrupts are deferred.
- msgspec structures cannot be compiled and live in their own modules.
- Editable installs and machines without a C compiler run the plain source.

## Cython

`experiments/cython_block_path` reduces a block's path to its operations: two allocations, two
heaps, a session dictionary, sizes and ranges. The Cython 3.3 variant, in pure Python mode, has C
classes, C functions and 64-bit integers throughout. Nine alternating runs, in ns per block:

| Interpreted | mypyc | Cython |
|---|---|---|
| 4,194 (3,966 to 5,867) | 420 (401 to 630) | 527 (501 to 688) |

Both use the same objects, lists and dictionaries of libpython, so mypyc stays.

## C compiler options

- Declaring mypyc's error and big-integer functions `cold`, with `-fno-plt`
  (`experiments/cold_functions.patch`), was meant to shrink the code that a wake-up touches. Halcyon took 13.35 s
  against 13.20 s, and 120 processes spent 11.68 s against 11.69 s in compiled code.
- Debian's Python 3.11 ran the same modules in 5.41 s, against 5.84 s for a shared build without
  profile-guided optimization.
- `-O3` with link-time optimization and `-fno-semantic-interposition` gained 3% to 6% on Halcyon and
  0% to 3% on 120 nodes. The build took 345 CPU seconds instead of 236, so it is not used. mypyc
  already hides its symbols.

## Acyclic classes and the trashcan

Trial workers died with a general protection fault in `pymalloc_alloc`, once in a few hundred replays.
`PYTHONMALLOC=debug` failed within seconds, in the deallocator of a `Segment`. mypyc 2.5 wraps every
deallocator in CPython's trashcan, which at a nesting depth of 50 links the object through its GC header. An
`acyclic` class has none, so the 16 bytes before the object were overwritten. The fault was latent until the
timers' pairing heap made such depths common. `setup.py` removes the trashcan from those deallocators, so an
`acyclic` class must not form long chains.
