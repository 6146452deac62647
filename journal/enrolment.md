# Edges that join by themselves

## The problem

Adding an edge took `init --add` on the machine that holds every secret, a copy of keys, and `add`. An autoscaler can run only a script on the new host.

## Options

| Option | Verdict |
|---|---|
| Origins issue the keys | They would need the certificate authority's key, and every secret that edges have. No host holds all of those today, and origins face publishers. Not built. |
| Prepare fifty edges ahead, and put their keys in the token | Certificates name hosts, which are not known yet. The token would not be short-lived either. Not built. |
| **A small server in the operator's folder** | Chosen. It does what the three commands do. It is needed only at the moments of joining and leaving. |

The new host trusts no certificate yet, so the token is the trust in both directions. It holds a key that is never sent, and both messages are sealed with that. The answer also
uses an X25519 agreement, since tokens end up in launch templates, and one that leaked later would otherwise open a recorded answer.

A repeat must get the same edge, but a token must not fetch another host's keys by claiming its name. So a host stores a private key before it asks, and only that key gets its edge again.

## What is left

Settings and the map keep a line for every edge that has ever joined, because ids are never given out twice. A test joins and removes three hosts at once.
