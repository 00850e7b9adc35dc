// It needs no standard library for riscv64, which few hosts have: build.rs links check.c in.
#![feature(no_core)]
#![no_core]
#![no_main]
