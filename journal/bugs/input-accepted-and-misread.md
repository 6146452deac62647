# Some input is accepted, and then misread

**Open.** No fix has been tried.

**Found by** the models that tested sources, connectors, rights and playback.

| Trigger | What happens | Cause |
|---|---|---|
| An audio description is the first stream | It is everyone's default commentary. | `ingest` reads no roles. |
| IMSC with pixels, `rgb()`, later styles or hidden text | Place, colour and italics are lost, and hidden words show. | The reader knows one spelling of each. |
| RTMP's text | A track is offered, with no lines. | Its cues have no length. |
| ASS drawings and `\h`; a label in lower case | They are shown as text; two languages share a track. | Unknown parts are passed over. |

**Fix to try.** A reader should use, list or refuse every part of its input, and ads and slates should share the rules of `ingest`.

**Test.** Expected failures in `tests/known_issues/test_input.py` and `subtitles_test.cpp` show all but the text of RTMP and the label.
