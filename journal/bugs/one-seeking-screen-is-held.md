# Open: one screen that keeps seeking is now and then taken for several

A player that seeks every few seconds, and refills a buffer of 36 s each time, draws most segments several times. If its position happens to drift forward at about the pace of play for 14 s, the copies look like three screens, and it gets 429.
The tests' seeks had been drawn from the same random numbers as the network's delays, and had happened to avoid that. `one_screen.known_issue_is_now_and_then_held_if_it_keeps_seeking_with_a_long_buffer` shows it.

**One case is fixed.** A player that skipped ahead at 2.6 times the pace of play should have been excused, since nobody watches at over twice. But its refills came 3 s apart, and the pace was taken over a nominal span that could hold one burst too few.
It is now taken between the times at which the two fronts were reached.

Asking for the same verdict in two rounds did not mend the open case, and made two tests of real sharing fail.
