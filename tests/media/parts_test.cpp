#include "media/parts.h"

#include <gmock/gmock.h>

#include "support/parts.h"

namespace touchline::media {
namespace {

using ::testing::ElementsAre;
using testing::first_parts;
using ::testing::IsEmpty;
using testing::nth_part;

TEST(parts, a_part_is_taken_only_once_its_mdat_is_whole) {
  const std::string chunk = std::string("\0\0\0\x09moof!", 9) + nth_part(0);
  const std::string bytes = chunk + "next";
  for (std::size_t size = 0; size <= bytes.size(); ++size) {
    std::string_view so_far = std::string_view(bytes).substr(0, size);
    EXPECT_EQ(take_part(so_far).value_or(""), size < chunk.size() ? "" : chunk);
    EXPECT_EQ(so_far.size(), size < chunk.size() ? size : size - chunk.size());
  }
}

TEST(parts, the_last_has_all_that_is_left) {
  EXPECT_THAT(split_parts(first_parts(3), 2), ElementsAre(nth_part(0), nth_part(1) + nth_part(2)));
  EXPECT_THAT(split_parts(first_parts(1) + "rest", 4), ElementsAre(nth_part(0), "rest"));
  EXPECT_THAT(split_parts(first_parts(2), 4), ElementsAre(nth_part(0), nth_part(1)));
}

TEST(parts, there_are_none_unless_both_planned_and_marked) {
  EXPECT_THAT(split_parts(first_parts(4), 1), IsEmpty());
  EXPECT_THAT(split_parts("any other bytes", 4), IsEmpty());
}

TEST(parts, shares_add_up_to_the_whole) {
  for (std::uint32_t planned = 1; planned <= max_parts; ++planned) {
    std::uint32_t sum = 0;
    for (std::uint32_t index = 0; index < planned; ++index) {
      sum += part_share(1'000'000'007, index, planned);
    }
    EXPECT_EQ(sum, 1'000'000'007U);
  }
}

}  // namespace
}  // namespace touchline::media
