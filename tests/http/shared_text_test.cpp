#include "http/shared_text.h"

#include <gtest/gtest.h>

#include <random>

#include "http/content_coding.h"

namespace touchline::http {
namespace {

TEST(shared_text, pieces_of_any_size_join_into_one_gzip_member) {
  std::mt19937 random(1);  // NOLINT(*-random-generator-seed)
  const std::string repeated(3000, 'a');
  shared_text common(repeated);
  for (const std::size_t size : {0, 1, 511, 512, 5000, 300'000}) {
    std::string noise(size, '\0');
    std::ranges::generate(noise, [&random] { return static_cast<char>(random()); });
    shared_text own(noise);
    const std::string compressed = shared_text::gzip_of(std::array{&own, &common, &own});
    std::string restored;
    EXPECT_FALSE(decompress(compressed, SIZE_MAX, restored));
    EXPECT_TRUE(restored == std::string(noise).append(repeated).append(noise)) << size;
  }
  EXPECT_LT(shared_text::gzip_of(std::array{&common}).size(), 100);
}

TEST(shared_text, is_compressed_only_for_a_client_that_accepts_it) {
  const auto accepts = [](std::string_view value) {
    const std::array fields{http_field{"accept-encoding", value}};
    return accepts_gzip({.fields = fields});
  };
  for (const char* value : {"gzip", "br, GZip;q=0.5", "deflate , gzip ; q=1.0", "*"}) {
    EXPECT_TRUE(accepts(value)) << value;
  }
  for (const char* value : {"", "identity;q=1, *;q=0", "gzip;q=0.000", "*, gzip;q=0", "br"}) {
    EXPECT_FALSE(accepts(value)) << value;
  }
}

}  // namespace
}  // namespace touchline::http
