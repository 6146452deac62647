# A referee with a numeric id was taken for the player with that number

**Found by** the origins tester, a model.

**How it showed.** A feed listed referee 1 before goalkeeper 1. After a minute the goalkeeper, who stood still, had run 750 m at
44.9 km/h.

**Cause.** `neutral` was read as "side not given", which matches any player with that id whom the frame has not yet placed.

**Fix.** Officials are left out when a frame is applied, since no layer is about them. A seal stores its figures, so segments
that are already sealed keep their bytes.

**Options.** A third side would keep their positions, and every layer would have to skip it.

**Test.** `football.an_official_is_never_taken_for_the_player_with_his_number`.
