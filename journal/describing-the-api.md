# An OpenAPI description that cannot drift

Platform teams generate clients and gateway rules from OpenAPI, and the routes were spread over a dozen pages. A description that is written by hand soon lies, so the question was how to tie it to servers whose routers are mostly chains of conditions.

## Options

| Option | Verdict |
|---|---|
| Rewrite the routers as tables, and generate the paths from them | It would list the routes exactly, but not their answers, and it touches the delivery path. Not tried. |
| Search the sources for path literals, and require each in the description | `"sponsors"` is both a route and a JSON key, so it needs a long list of exceptions. Not built. |
| Take every word in the routers' sources, and ask the running servers whether it is a route | Chosen. A word that is no route costs only a request. |

The search tries about 100 words at an edge and 160 at an origin, in 50 to 70 folders, with four methods. It takes about 12 s of the test's 45. `tests/web/openapi/undescribed.js` says what it cannot see.

In the other direction, a story calls every operation at each kind of node, with every credential and with none. The published schemas allow further members, so that clients survive later releases. The test closes them, so that this release's members must all be described. That is why the YAML shares members by merge keys and not by `allOf`, which cannot be closed so simply.

## What it caught

The first draft was written from the docs and the handlers, and was still wrong in these ways:

- Deleting a match, a sponsor, a logo or a package gets 204, and not 200.
- Origins serve logos and crests too.
- An edge's status has `Touchline-Age`, an upload takes `Touchline-Tracks`, and a package's moment has a `weight`.

To check the test, five operations were removed from the description, and a member, a parameter, two schemas and a security rule were spoiled. It named all ten.

## Wrong guesses

- One made-up word seemed enough to learn what "no such route" looks like. But an origin takes any `.m3u8` for an encoder's upload, so the made-up name must keep the extension.
- Refusals seemed steady. But an edge answers 503 if a segment comes while it is making sure of a 404, so the search asks again after a 503.
