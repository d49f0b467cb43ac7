# The brake against epochs alone

## The problem

When a link loses 40% at once, its queue grows by two thirds of a millisecond every millisecond until cameras slow down.
Waiting for the next entry costs up to an epoch and a commit. A brake costs a message to every camera, so the question
was whether it is needed, and when it is worth sending.

## Options

Commit `4d88102`, in virtual time, one run each. The second row never sends a brake between grants. The third also drops
the limit that rides with grants, and drains the queue by lowering the grants themselves. Accuracy lost is in percent.

| | `drop` | peak queue, ms | over capacity, ms | under the oracle, ms | 20 ms buffer | packets it dropped | blind meter | generated |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| **brake** | -0.14 | 24 | 26 | 30 | -0.14 | 0 | 0.62 | 0.86 |
| a limit with each grant | -0.09 | 47 | 93 | 100 | 0.33 | 313 | 1.48 | 0.97 |
| epochs alone | -0.06 | 52 | 122 | 300 | 0.29 | 267 | 1.42 | 0.95 |

| | `herd`, two stations | its ramp, ms | its answers, p99, ms | leader killed at each drop | peak queue then, ms |
| --- | --: | --: | --: | --: | --: |
| **brake** | 0.15 | 410 | 38 | -0.13 | 23 |
| a limit with each grant | 0.25 | 410 | 42 | -0.10 | 47 |
| epochs alone | 0.28 | 410 | 42 | -0.01 | 47 |

On real processes (`herd`, seed 2, both at once on a busy machine) the controllers used 0.475 cores with brakes and 0.470
without, and the peak queue was 25 ms against 55.

With a 100 ms buffer the brake is worth less accuracy than we guessed, under a tenth of a point: epochs alone do not
overflow it. It halves the queue, decides whether a small buffer overflows, and costs no CPU that we could measure.
Draining by the limit rather than by lower grants matters for another reason: a lowered grant must be raised again, and
a raise waits for old leases to end, which is the 300 ms under the oracle.

## When to send one

At first every change of the limit below 97% of the grants went out. Now the rate must be 3% too high or 6% too low for
what cameras were last told. The rest waits for the next grants.

Those dead bands, the meter's 2.5% and the round trip left cameras about a tenth above a capacity that falls over 200 ms,
just at the threshold of `longest_over_ms`: 45 ms in virtual time became 117 on real processes. Cutting further by the
share at which the queue grows, up to a tenth, gave 26 ms in virtual time and 28 to 44 on real processes (seeds 2 to 4).
A cut of up to 15% shortened the queue of a slow drop further, and made more frames late.
