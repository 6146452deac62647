#include <absl/strings/escaping.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>
#include <random>

#include "sessions/model/record_codec.h"
#include "sessions/storage/partition.h"

namespace touchline::sessions {
namespace {

/// Few sessions, segments and versions, so that facts often collide.
struct fact {
  session_key key;
  preferences chosen;
  run seen;
  session_control control;
};

std::vector<fact> any_facts() {
  const auto pick = [](std::uint32_t below) { return *rc::gen::resize(100, rc::gen::inRange(0U, below)); };
  std::vector<fact> facts(pick(40));
  for (fact& each : facts) {
    const std::uint32_t first = pick(30);
    const std::uint64_t version = pick(3);
    each = {{pick(3) * 32ULL, pick(2)},
            {version, {0, 0, static_cast<std::uint16_t>(version == 0 ? 0 : pick(2))}},
            {first, first + pick(4), pick(3), static_cast<std::uint16_t>(pick(3))}};
    if (pick(2) == 0) {
      each.control = {pick(2) == 0 ? never_ended : pick(30), pick(5), {{pick(3), pick(3), pick(3), pick(5)}}};
    }
  }
  return facts;
}

partition partition_of(const std::vector<fact>& facts) {
  partition made;
  for (const fact& each : facts) {
    std::string records;
    pack(records, each.key, record{each.chosen, {each.seen}, control_ref(each.control)});
    made.merge(records);
  }
  return made;
}

std::vector<std::uint64_t> counts_of(const partition& counted) {
  const wire::summary summary = counted.summary();
  std::vector<std::uint64_t> counts(summary.by_sponsor().begin(), summary.by_sponsor().end());
  counts.resize(3);
  return counts;
}

bool same(const partition& a, const partition& b, const std::vector<fact>& facts) {
  return a.digests() == b.digests() && counts_of(a) == counts_of(b) &&
         std::ranges::all_of(facts, [&](const fact& each) { return *a.find(each.key) == *b.find(each.key); });
}

RC_GTEST_PROP(Merge, OrderAndRepetitionDoNotMatter, (std::uint64_t seed)) {
  const std::vector<fact> facts = any_facts();
  std::vector<fact> twice = facts;
  twice.insert(twice.end(), facts.begin(), facts.end());
  std::ranges::shuffle(twice, std::mt19937_64(seed));
  RC_ASSERT(same(partition_of(facts), partition_of(twice), facts));
}

RC_GTEST_PROP(Merge, WholePartitionsMergeAsTheirFactsDo, ()) {
  std::vector<fact> facts = any_facts();
  const std::vector<fact> others = any_facts();
  partition merged = partition_of(facts);
  merged.merge(partition_of(others).pack_all());
  RC_ASSERT_FALSE(merged.merge(partition_of(others).pack_all()));
  facts.insert(facts.end(), others.begin(), others.end());
  RC_ASSERT(same(merged, partition_of(facts), facts));
}

RC_GTEST_PROP(Merge, EachSegmentCountsOnceUnderItsLowestVersion, ()) {
  const std::vector<fact> facts = any_facts();
  std::map<std::tuple<std::uint64_t, std::uint32_t, segment_number>, std::pair<std::uint64_t, int>> model;
  for (const fact& each : facts) {
    for (segment_number segment = each.seen.first; segment <= each.seen.last; ++segment) {
      const std::pair<std::uint64_t, int> claim{each.seen.version, each.seen.sponsor};
      auto& held = model.try_emplace({each.key.low, each.key.high, segment}, claim).first->second;
      held = std::min(held, claim);
    }
  }
  std::vector<std::uint64_t> expected(3);
  for (const auto& [impression, claim] : model) {
    ++expected[claim.second];
  }
  RC_ASSERT(counts_of(partition_of(facts)) == expected);
}

RC_GTEST_PROP(Merge, DigestsChangeExactlyWhenSomethingIsLearned, ()) {
  partition held = partition_of(any_facts());
  const bucket_digests before = held.digests();
  const bool learned = held.merge(partition_of(any_facts()).pack_all());
  RC_ASSERT(learned == (held.digests() != before));
}

RC_GTEST_PROP(Merge, AnyBytesLeaveAPartitionThatPacksAndUnpacksToItself, (const std::string& bytes)) {
  partition held;
  held.merge(bytes);
  partition copy;
  copy.merge(held.pack_all());
  RC_ASSERT(copy.digests() == held.digests());
}

TEST(Merge, AWholeMatchIsOneRunAndAFewBytes) {
  partition held;
  for (segment_number segment = 0; segment < 5400; ++segment) {
    std::string records;
    const run seen{segment, segment, 0, 7};
    pack(records, {1, 2}, {}, {&seen, 1});
    held.merge(records);
  }
  EXPECT_EQ(held.find({1, 2})->runs, (run_list{{0, 5399, 0, 7}}));
  EXPECT_EQ(held.pack_all().size(), 19);
}

// The bytes and the digest are what a79dc75 stored for a snapshot and its summary.
TEST(Merge, ASnapshotInFormat1KeepsItsContentsAndItsDigest) {
  const std::string snapshot = absl::HexStringToBytes(
      "01000000000000000200000082e09b9fd78c3b828080801002032582e09b9fd78c3b0100090002"
      "020000000000000003000000000103250001");
  partition held;
  held.merge(snapshot);
  EXPECT_EQ(held.summary().digest(), 18264879275654262212U);
  EXPECT_EQ(held.pack_all(), snapshot);
  EXPECT_EQ(held.find({1, 2})->highest_version(), 259920480366594);
}

TEST(Merge, AMembersRecordSurvivesASnapshotAndLeavesNothingOnceEmpty) {
  const member_session first{3, 1'800'000'000'000, {70'000, 5, 6}};
  const member_session second{4, 1'800'000'000'001, {1, 7, 8}};
  const auto update = [](const member_sessions& added, const member_session_list& removed = {}) {
    std::string records;
    pack_member(records, {1, 0}, added, removed);
    return records;
  };
  partition held;
  EXPECT_TRUE(held.merge(update({.open = {second}}) + update({.open = {first}})));
  EXPECT_FALSE(held.merge(update({.open = {first}})));
  EXPECT_EQ(held.pack_named(update({})), update({.open = {first, second}}));

  partition copy;
  copy.merge(held.pack_all());
  EXPECT_EQ(copy.digests(), held.digests());
  EXPECT_TRUE(copy.merge(update({.first_unclaimed = 9})));
  EXPECT_NE(copy.digests(), held.digests());

  EXPECT_TRUE(held.merge(update({}, {first, second})));
  EXPECT_EQ(held.pack_all(), "");
  EXPECT_EQ(held.digests(), bucket_digests{});
}

TEST(Merge, AskingAboutASessionStoresNothing) {
  std::string records;
  pack(records, {1, 2}, record{});
  partition held;
  EXPECT_FALSE(held.merge(records));
  EXPECT_EQ(held.find({1, 2}), nullptr);
}

}  // namespace
}  // namespace touchline::sessions
