# With a slow bucket, a site fetched one old segment at a time

The model that tested screens had ten viewers play segments of 700 kB from a bucket that took 550 ms to answer. They got 60 of 150 segments in 30 s, where release 0.6.0 gave them all.

[The site's budget](old-video-held-up-live-video.md) began at one such segment, and grew only after a fetch of 500 ms or less. It took the bucket's delay for a queue on the link.

The budget now goes by how much longer a fetch took than the quickest since one last began alone. The cost is that a link on which one segment takes over 500 ms now and then carries two.

The test is `old_video.keeps_up_with_ten_viewers_though_the_bucket_is_slow`, which got 17 of its 50 segments before.
