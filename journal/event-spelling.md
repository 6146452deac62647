# Near misses in events: rewrite on the way in

**Problem.** Over HTTP, `"type":"Goal"` got 200 and no goal, and a stamp in seconds got 200 and showed early. `touchline feed`
refused both, with checks of its own. An unknown type has to stay legal, so "refuse what we do not know" was not open to us.

| Option | Outcome |
|---|---|
| Refuse every near miss | One refusal stops the whole feed, since `seq` has no gaps. That is too much for a capital letter. |
| Store the text as sent, and read it leniently when folding | Events that a79dc75 stored would change their meaning: a stored `"Goal"` would become a goal after an upgrade. |
| **Rewrite to one spelling on the way in, and fold strictly** | Stored events keep their meaning. Chosen. |

Case, punctuation and listed synonyms are understood. One edit away from a known word is refused and not guessed. A field
that resembles a known one is refused only when the known one is absent, since otherwise nothing is lost.

**Wrong guesses.** I meant to treat every type that ends in `goal` or `card` as a near miss. `shot_on_goal` and
`expected_goal` are real types, so there is a short list instead. I also let any unknown team of a tracked player pass, as
before. A run over respelt sample files showed that a team in full-width letters, or a club's code, then vanished from the
radar in silence. Only words for "neither side" pass now. The same run found that `"cost": 1000.0` was refused.

**The price.** A publisher that repeats a near miss which a79dc75 stored gets 409 with `expected`, because the two texts now
differ. A valid `period`, `substitution` or `shootout_kick` that a79dc75 stored as unknown takes effect if no segment had
shown it before the upgrade.
