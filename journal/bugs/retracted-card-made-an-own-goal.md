# A retracted card still decided its player's side, so his goal was shown as an own goal

**Found by** the origins tester, a model.

**How it showed.** A card was entered for the wrong team, retracted, and entered again. The player, who was not tracked, then
scored, and the banner said "Own goal".

**Cause.** The first card, substitution or kick fixed a player's side for good. A retraction undid only the counts.

**Fix.** Each player has a count of the standing incidents that name him for each side. When the last one for his side is
retracted, he takes the other side if any names it, and otherwise has none. Tracking outranks them all.

**Options.** Searching the standing incidents at each retraction needs no new field, but takes time in the square of their
number. Letting the newest card win would turn one mistaken card into an own goal.

**Test.** `football.a_retracted_card_says_nothing_of_its_players_side`.
