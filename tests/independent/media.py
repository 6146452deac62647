"""Real fMP4, for the few requests that must carry it."""
import subprocess


def init_segment(width: int = 64) -> bytes:
    video = subprocess.run(
        f"ffmpeg -v error -f lavfi -i color=size={width}x64 -frames:v 1 -c:v libx264 "
        "-movflags empty_moov+frag_keyframe -f mp4 -".split(),
        stdin=subprocess.DEVNULL,
        capture_output=True,
        check=True,
    ).stdout
    return video[: video.index(b"moof") - 4]
