// The server allocates with mimalloc, which linking this file puts in place of the C library's malloc. The
// sanitizers have allocators of their own, so their builds leave it out. journal/less-for-each-loop.md has
// its gain.
#include <mimalloc.h>

namespace touchline {
namespace {

/// Longer than a segment. A node frees and allocates the same large buffers for each, and if they went back
/// to the kernel in between, every burst would pay a page fault for each 4 KiB.
constexpr long keep_freed_memory_ms = 3000;

[[gnu::constructor]] void keep_freed_memory() {
  mi_option_set_default(mi_option_decommit_delay, keep_freed_memory_ms);
  mi_option_set_default(mi_option_segment_decommit_delay, keep_freed_memory_ms);
}

}  // namespace
}  // namespace touchline
