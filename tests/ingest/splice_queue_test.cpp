#include "ingest/splice_queue.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace touchline::ingest {
namespace {

using testing::ElementsAre;

/// A break is cued for 26 to 38 s, by its length or by its return. Gives what the origins are left with.
std::set<std::string> sent_despite(splice_queue::outage lost, bool has_length = true,
                                   millis return_ms = 38'000) {
  std::vector<media::splice> cued(has_length && return_ms == 38'000 ? 1 : 2);
  cued.back().set_time_ms(return_ms);
  cued.front().set_type(media::splice::break_start);
  cued.front().set_time_ms(26'000);
  cued.front().set_duration_ms(has_length ? 12'000 : 0);
  splice_queue queue;
  queue.add(cued, 0);
  std::set<std::string> sent;
  std::vector<media::splice> standing;
  for (millis start_ms = 0; start_ms < 40'000; start_ms += 2000) {
    if (start_ms == lost.at_ms) {
      queue.skip(lost);
    }
    for (media::splice each :
         media::read_cue_boxes(queue.take_boxes({0, start_ms, start_ms + 2000}), 0, sent)) {
      each.set_notice_ms(each.time_ms() - start_ms);
      media::add_splice(standing, each);
    }
  }
  for (const media::splice& each : standing) {
    sent.insert(fmt::format("{} {}", each.time_ms(), media::splice::kind_Name(each.type())));
  }
  return sent;
}

TEST(SpliceQueue, AnOutageLeavesOnlyThePartOfABreakThatLiesOutsideIt) {
  for (const bool has_length : {true, false}) {
    EXPECT_THAT(sent_despite({24'000, 16'000}, has_length), testing::Each("24000 break_end"));
    EXPECT_THAT(sent_despite({28'000, 12'000}, has_length),
                ElementsAre("26000 break_start", "28000 break_end"));
    EXPECT_THAT(sent_despite({32'000, 4000}, has_length),
                ElementsAre("26000 break_start", "34000 break_end"));
  }
  EXPECT_THAT(sent_despite({2000, 12'000}), ElementsAre("14000 break_start"));
}

TEST(SpliceQueue, AnOutageGivesNoSecondEndToABreakThatReturnsEarly) {
  EXPECT_THAT(sent_despite({34'000, 2000}, true, 30'000),
              ElementsAre("26000 break_start", "30000 break_end"));
  EXPECT_THAT(sent_despite({30'000, 2000}, true, 34'000),
              ElementsAre("26000 break_start", "32000 break_end"));
}

TEST(SpliceQueue, SendsASpliceAsSoonAsItIsKnown) {
  media::splice start;
  start.set_type(media::splice::break_start);
  start.set_time_ms(8000);
  splice_queue queue;
  queue.add({start}, 0);
  std::set<std::string> unread;
  EXPECT_THAT(media::read_cue_boxes(queue.take_boxes({0, 0, 2000}), 0, unread),
              ElementsAre(testing::Property(&media::splice::time_ms, 8000)));
}

TEST(SpliceQueue, PassesOnTheCancellationOfAnEventThatOnlyAnEarlierRunHasSeen) {
  media::splice cancellation;
  cancellation.set_type(media::splice::cancellation);
  cancellation.set_event_id(7);
  splice_queue queue;
  queue.add({cancellation}, 500);
  std::set<std::string> unread;
  const auto sent = media::read_cue_boxes(queue.take_boxes({0, 0, 2000}), 0, unread);
  ASSERT_EQ(sent.size(), 1);
  EXPECT_EQ(sent[0].type(), media::splice::cancellation);
  EXPECT_EQ(sent[0].event_id(), 7);
}

}  // namespace
}  // namespace touchline::ingest
