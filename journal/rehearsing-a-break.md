# Rehearsing an ad break

## The problem

A break had never run under load. A rehearsal compares every answer with what was published, but an ad's bytes are encoded by an origin, so the rehearsal has never seen them.

## Telling which ad an answer has

| Option | Verdict |
|---|---|
| Believe the viewer box | It would pass an edge that named one ad and sent another. |
| Encode and stitch the ads again in the rehearsal, and compare bytes | It would check that code with itself, and x264's output varies with its threads' timing. Not built. |
| **Put three grey bars in each ad, which spell its number and its second** | Chosen. A worker decodes each distinct key frame once, and every other copy of that second must have the same slices. |

The order of a viewer's ads, and the segment in which each event falls, come from the product's own pure functions. Unit tests cover those.

My first bars missed their sampling points at 180p. I blamed cropping, but a small rendition is shrunk to make room for its bands.

## Under faults

Two runs of 150 viewers each had two breaks, a frozen site, a site that restarted, and the leading origin killed just before a break. One was encrypted and in parts, and the other had viewers who rewind. Neither had a violation.

In another, a local VAST server chose each of 2,000 viewers' ads, unlike the house ads, and a site was killed in the break. Every viewer kept its ads. All 30,000 events were counted once, and the final bill had the same.
The server heard 29,980 beacons, and none twice. A shorter form of that run found [two faults in packages](packages.md).
