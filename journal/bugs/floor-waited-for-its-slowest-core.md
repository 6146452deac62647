# The benchmark's floor waited for its slowest core

## The problem

In one run on a busy Xeon, over HTTPS, the product carried 9,400 viewers a core, the lean server 5,900 and nginx 1,560. The lean server does less than the product, so it should never lose.

## Finding it

Both make each composite once, with the same call, so the sum of the work could not explain it. The lean server's own log of one burst did. Five threads with 6,400 viewers each made from 456 to 793 composites,
and a composite took from 275 to 420 µs, by the core. Virtual cores are not equally fast.

Most composites are wanted by one viewer, and only that viewer's thread would make it. One core of twelve holds 8% of the audience, so the slowest 1% were always the slowest core's.
The product's edges take work from a slow owner. The lean server also served its groups in a hash table's order, which gave it twice the product's median.

## The fix

A thread that has finished takes composites that others still want, and each serves its largest groups first.

To make a slow core, a busy loop shared one of the twelve. These are headlines in ms, from three runs in turn on an idle 32-core AMD EPYC without AVX-512. nginx had 20,000 viewers over plain HTTP, and the others 72,000 over HTTPS.

| Server | Equal cores | One slow core |
|---|---|---|
| Lean, before (7a0d6750) | 293, 303, 332 | **382, 417, 385** |
| Lean, after (e7e9d45f) | 284, 297, 290 | 291, 366, 317 |
| The product | 320, over 1% plain or missing, 334 | 340, 430, 341 |
| nginx and its backends, each kept to a core | 381, 374, 392 | **485, 434, 441** |
| nginx, left to the scheduler | 392, 353, 398 | 365, 384, 386 |

In the second run of the new lean server and the product, the host kept the machine's cores waiting for 208 s in all, against 1 to 34 s in the others.
The lean server's median fell from 149–173 ms to 65–69, which can only be the order. The two changes were not timed apart.

**The same thing holds back nginx's backends,** since a URI's hash fixes which one composites it. The scheduler cures that if they are not pinned. That tuning was tried only over plain HTTP, and now is over HTTPS too.

## What is not shown

No Xeon was to be had, so the gap of 9,400 to 5,900 was not reproduced. A core at half speed costs the old lean server about 30% of its headline, which is the right size, and that host's speed was seen to drift by 1.7 times.

**A wrong guess.** I first suspected that the product hashed several composites at once with wide instructions. It does not: that library is used only for the cipher.
