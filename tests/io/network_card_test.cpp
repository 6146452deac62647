#include "io/network_card.h"

#include <gtest/gtest.h>

#include "support/scratch_folder.h"
#include "util/files.h"

namespace touchline::io {
namespace {

TEST(network_card, only_a_device_that_knows_its_speed_has_one) {
  const testing::scratch_folder card;
  util::write_file(card.path() / "speed", "25000\n");
  EXPECT_EQ(card_mbit_s_in(card.path()), std::nullopt);
  std::filesystem::create_directory(card.path() / "device");
  EXPECT_EQ(card_mbit_s_in(card.path()), 25000);
  util::write_file(card.path() / "speed", "-1\n");
  EXPECT_EQ(card_mbit_s_in(card.path()), std::nullopt);
}

TEST(network_card, loopback_has_none) {
  EXPECT_EQ(card_mbit_s("127.0.0.1"), std::nullopt);
}

}  // namespace
}  // namespace touchline::io
