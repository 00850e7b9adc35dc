# A change's cost outside the commit

The day took 7 to 9 µs a change with `crash`, and must come to 5. This is the part that is neither the commit nor names.
