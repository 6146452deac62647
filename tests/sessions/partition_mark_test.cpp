// Marks keep the bytes and the digests that 28c9a5b gave them, so its data opens and its replicas agree.
#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <random>

#include "sessions/model/record_codec.h"
#include "sessions/storage/partition.h"

namespace touchline::sessions {
namespace {

/// Each with what that release's code packed for it.
std::vector<std::pair<partition_mark, std::string>> released_marks() {
  return {{bill_mark{.closed = true}, "00000000000000000000000080808080808080100208000000"},
          {bill_mark{.bill = 7}, "0000000000000000000000008080808080808010062a04080718000000"},
          {emptied_mark{12}, "010000000000000000000000808080808080801002100c0000"},
          {receipt_horizon{}, "0200000000000000000000000000"},
          {receipt_horizon{300}, "02000000000000000000000080808080808080100310ac020000"},
          {receipt_horizon{.revoked = true}, "02000000000000000000000080808080808080100208000000"},
          {delivery_mark{99, 1, true}, "03000000000000006300000080808080808080100210030000"},
          {delivery_mark{99, 2, false}, "03000000000000006300000080808080808080100210040000"},
          {delivery_mark{5, 1, true}, "03000000000000000500000080808080808080100210030000"}};
}
constexpr std::uint64_t released_digest = 3587729551126768470U;

TEST(partition_mark, each_kind_is_packed_and_read_as_in_28c9a5b) {
  for (const auto& [mark, hex] : released_marks()) {
    std::string packed;
    pack_mark(packed, mark);
    EXPECT_EQ(absl::BytesToHexString(packed), hex);
    record_reader reader(packed);
    ASSERT_TRUE(reader.next());
    EXPECT_TRUE(reader.mark() == mark) << hex;
    EXPECT_TRUE(reader.value().empty());
  }
}

TEST(partition_mark, any_order_of_merging_gives_the_digest_of_28c9a5b_which_survives_a_snapshot) {
  auto marks = released_marks();
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    std::ranges::shuffle(marks, std::mt19937_64(seed));
    partition held;
    for (const auto& [mark, hex] : marks) {
      held.merge(absl::HexStringToBytes(hex));
    }
    EXPECT_EQ(held.summary().digest(), released_digest);
    EXPECT_EQ(held.summary().emptied_mark(), 12U);
    EXPECT_TRUE(held.holds_whole_bill(7));
    EXPECT_FALSE(held.merge(held.pack_all()));
    partition copy;
    copy.merge(held.pack_all());
    EXPECT_EQ(copy.digests(), held.digests());
  }
}

TEST(partition_mark, a_session_that_0_4_0_let_somebody_revoke_under_a_reserved_key_is_kept_as_it_was) {
  const std::string stored = absl::HexStringToBytes("01000000000000000000000080808080808080100208000000");
  partition held;
  held.merge(stored);
  EXPECT_EQ(held.pack_all(), stored);
}

}  // namespace
}  // namespace touchline::sessions
