# The watch page shut out members whose `sponsors` claim was `*`, or had a namespace

**Found by** the clients tester, a model.

**How it showed.** The edge admitted these tokens, but the page joined with no sponsor or the wrong one, and offered no way in. It
did the same when a match's last sponsor had been withdrawn.

**Cause.** The page read the claim by itself, and knew one of its forms.

**Fix.** `GET /sponsors` says which the token allows, and the page's parser is gone. `touchline watch` takes its default from there
too. With none allowed, the page says so and waits.

**Test.** "offers the sponsors that the token allows, however it says so", in `tests/web/watch_choices.test.js`.
