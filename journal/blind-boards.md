# A blind trial of the model of cores, on two more boards

## The problem
The goal of 9 right winners in 11 had been met only after the held-back results were seen ([modelled-cores.md](modelled-cores.md)).

## The rules
These were committed before any result of either board was opened.
- **Boards:** SpacemiT's A100 (in order, `vlen` 1024, rvv-bench a6082ac) and XuanTie's C920v2 (out of order, `vlen` 128, rvv-bench 1efa558). They are the real boards of rvv-bench-results e560185 that have all 18 benchmarks and had not been used.
- **Fitted:** the same nine benchmarks as before. **Held back:** the same eight, and memreverse. Each counts with its first variant, at 8,192 elements (byteswap 2,048, mandelbrot 1,024).
- **Left out:** versions called `autovec` or `libc`, and those that the board's page lacks. From the fit only, the versions of mergelines whose time depends on the data, since it works in place.
- **The fit:** it begins with `x60` for the A100 and `x100` for the C920v2, with the caches and the costs of single instructions from each board's page. A program then tries one key at a time, and keeps what lowers the mean error of the logarithms on the fitted half. The model's code is not changed.
- **The verdict:** one evaluation, by `rookery model`. The median error of the held-back loops must be under 25%, and 15 of the 18 held-back winners right, which is 9 in 11. A winner is right if the board runs the model's fastest version within a tenth of its own fastest.
