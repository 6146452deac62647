#include "origin/ingest/requests/ad_requests.h"

#include <gtest/gtest.h>

#include "ads/breaks.h"

namespace touchline::origin {
namespace {

TEST(Ads, ACreativeStaysFromTheAnnouncementOfABreakToItsEnd) {
  video_head head;
  model::advertising& all = *head.mutable_info()->mutable_choices()->mutable_advertising();
  all.set_slots_per_segment(2);
  all.set_slot_s(1);
  all.add_creatives()->set_name("boots");
  all.mutable_creatives(0)->add_page_hashes("page");
  ads::begin_break(all, {.first_segment = 8, .duration_ms = 4000});
  for (const segment_number next : {7, 8, 9, 10}) {  // 7 is open as the break is started
    head.set_next(next);
    EXPECT_EQ(withdraw_from(head, "boots").has_value(), next < 10) << next;
  }
}

}  // namespace
}  // namespace touchline::origin
