# Shaka changed commentary when its site died

**Found by** the tester of clients and connectors, a model. 0.6.0 has it too.

**How it showed.** Nine of nine viewers who had chosen Spanish heard English after their edge was killed, to the end of the match. They played HLS in Shaka 5.3 with its default settings.

**Cause.** Shaka's default `preferredAudio` asks for two channels. Every commentary meets that, so Shaka never reaches its fallback, which is `DEFAULT=YES`. It started in Spanish only because
that is listed first. After a failure it disables the stream and takes the first variant left, which is the dead site's English.

**Fix.** The manual's code sets `preferredAudio` to `[]`, and three of three viewers then kept Spanish. Naming the viewer's language works too, but it would override any default that differs from the language.
No order of the playlist helps, since Shaka takes whatever follows the stream that it has disabled. So Shaka as it comes still has the fault.

The first version of the test had one rendition, and Shaka kept Spanish in it. It takes two.

**Test.** "With the manual's code, Shaka keeps its commentary when its site is lost", in `tests/web/stock_faults.test.js`, which has the expected failure too.
