#include "origin/metadata/record_scan.h"

#include <gtest/gtest.h>

#include "support/fake_etcd.h"

namespace touchline::origin {
namespace {

TEST(RecordScan, ReadsEachKeyOnceAndMakesEtcdWalkItOnlyAFewTimes) {
  struct shape {
    match_id matches;
    std::uint64_t records;
    std::uint64_t index_step;
  };
  for (const auto [matches, records, index_step] :
       {shape{1, 10'000, 1}, {3, 3000, 700}, {40, 256, 1}, {3000, 3, 1}}) {
    testing::fake_etcd_data data;
    transaction filling{.puts = {{"map/v1", ""}}};
    for (match_id match = 1; match <= matches; ++match) {
      filling.puts.emplace_back(key_of(record::video_head, match), "");
      for (std::uint64_t index = 0; index < records; ++index) {
        filling.puts.emplace_back(key_of(record::batch, match, 1'000'000 + (index * index_step)), "");
        filling.puts.emplace_back(key_of(record::seal, match, index), "");
      }
    }
    data.apply(filling);

    auto expected = data.keys.begin();
    for (record_scan scan(key_range::under("feed/")); !scan.finished();) {
      const outcome result = data.apply({.reads = {scan.next_read()}});
      for (const key_value& entry : result.reads.at(0)) {
        ASSERT_EQ(entry.key, (expected++)->first);
      }
      scan.advance(result.reads.at(0), result.at);
    }
    EXPECT_EQ(expected->first, "map/v1");
    EXPECT_LT(data.keys_walked, 15 * data.keys.size()) << matches << " matches";
  }
}

}  // namespace
}  // namespace touchline::origin
