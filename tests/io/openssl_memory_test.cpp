#include "io/openssl_memory.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <openssl/crypto.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "io/socket.h"

namespace touchline::io {
namespace {

constexpr std::size_t block_bytes = 400;
constexpr char secret = 'S';

/// Freed memory is read through the kernel, to which a sanitizer has no objection.
bool holds_secret(const unique_fd& memory, off_t address) {
  static std::array<char, block_bytes> seen;
  return ::pread(memory.get(), seen.data(), seen.size(), address) > 0 &&
         std::ranges::count(seen, secret) > std::ssize(seen) / 2;
}

/// An exit status, which is 0 if nothing is left.
int free_and_move_secrets() {
  if (!wipe_what_openssl_frees()) {
    return 1;
  }
  const unique_fd memory(::open("/proc/self/mem", O_RDONLY | O_CLOEXEC));
  auto* block = static_cast<char*>(OPENSSL_malloc(block_bytes));
  std::fill_n(block, block_bytes, secret);
  const auto first = reinterpret_cast<off_t>(block);
  const auto second = reinterpret_cast<off_t>(block = static_cast<char*>(OPENSSL_realloc(block, 9000)));
  if (!holds_secret(memory, second) || (first != second && holds_secret(memory, first))) {
    return 2;
  }
  OPENSSL_free(block);
  return holds_secret(memory, second) ? 3 : 0;
}

TEST(OpensslMemory, WhatIsFreedOrMovedLeavesNoSecretBehind) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // a new process, in which OpenSSL has yet to allocate
  EXPECT_EXIT(::_exit(free_and_move_secrets()), ::testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace touchline::io
