# A proxy's refusal made the module drop every receipt

**Found by** the clients tester, a model, by reading. It was shown only against scripted nodes.

**How it showed.** One 403 from a captive portal, in answer to `POST /acks`, cleared the receipts of all that had been shown and not confirmed.

**Cause.** Any final status was taken for the service's word that the session had ended.

**Fix.** Only a refusal with the service's own problem document clears them. After any other they are posted again. At first any JSON
passed for that document, as a gateway's error would. Its type must now be `application/problem+json`.

**Test.** "receipts are given up when the service refuses them, but not when a proxy does", in `tests/web/patience.test.js`.
