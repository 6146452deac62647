# Old sound starved behind its viewer's later pictures

**Found by** the model that tested what viewers are shown.

**How it showed.** On a full link, a viewer paused for 70 s and then changed language. Its picture stood still for 12 s or more, while one segment of sound got 204 again and again. 0.6.0 did the same.

**Cause.** What is spare goes to the request nearest the live edge, or for a rewinder to the one that came first. The player went on fetching later pictures, which were nearer, and each 204 made the request for sound a new one.

**Fix.** Among viewers of one standing, sound goes before pictures.

**Test.** `separate_sound.that_is_old_does_not_wait_behind_its_viewers_later_pictures`.
