// For a process that frees and allocates the same large buffers every segment.
#pragma once

#include <malloc.h>

namespace touchline::util {

/// Left alone, the allocator hands such memory back, and the next burst pays a page fault for every 4 KiB.
/// Call it before starting any thread.
inline void keep_freed_memory() {
  // NOLINTBEGIN(concurrency-mt-unsafe)
  mallopt(M_MMAP_THRESHOLD, 32 << 20);  // the most that is allowed, and more than any segment
  mallopt(M_TRIM_THRESHOLD, 1 << 30);
  mallopt(M_TOP_PAD, 64 << 20);  // a whole heap of another thread, which would be unmapped once empty
  // NOLINTEND(concurrency-mt-unsafe)
}

}  // namespace touchline::util
