# Joins were refused once with real video on clear links

Open. It has no test.

**Found by** the developer, a model, on rerunning a tester's script beside other clusters.

**How it showed.** Three edges with room for 20,001 refused 8 of 150 joins. Two called themselves short of network, with delays of 1.4 and 2.2 s. The script's own lag reached 80 ms.

**Cause.** Not known. Four more runs refused none. Nor did four of 9e8119e beside them, of which one had a lag of 85 ms. So neither the host nor the changes to the limit since that commit are ruled out.
