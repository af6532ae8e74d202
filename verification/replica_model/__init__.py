"""A seeded search for lost and repeated bundles across epochs. See docs/internals/verification.md.

Disks, processes and the network are abstract, and every process can be interrupted at each
`yield`. The decisions are those of the product's modules without I/O.
"""
