#include "io/openssl_memory.h"

#include <malloc.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>

namespace touchline::io {
namespace {

// NOLINTBEGIN(cppcoreguidelines-no-malloc): these are OpenSSL's allocator
void* allocate(std::size_t size, const char* /*file*/, int /*line*/) {
  return size == 0 ? nullptr : std::malloc(size);
}

void wipe_and_free(void* block, const char* /*file*/, int /*line*/) {
  if (block != nullptr) {
    ::explicit_bzero(block, ::malloc_usable_size(block));
    std::free(block);
  }
}
// NOLINTEND(cppcoreguidelines-no-malloc)

/// realloc() would leave the bytes behind if it moved them.
void* resize(void* block, std::size_t size, const char* file, int line) {
  void* moved = allocate(size, file, line);
  if (moved != nullptr && block != nullptr) {
    std::memcpy(moved, block, std::min(size, ::malloc_usable_size(block)));
  }
  if (moved != nullptr || size == 0) {
    wipe_and_free(block, file, line);
  }
  return moved;
}

}  // namespace

bool wipe_what_openssl_frees() {
  return CRYPTO_set_mem_functions(allocate, resize, wipe_and_free) == 1;
}

}  // namespace touchline::io
