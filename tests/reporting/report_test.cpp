#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "reporting/sponsor_page.h"

namespace touchline::reporting {
namespace {

using ::testing::HasSubstr;

sponsor_report small_report() {
  sponsor_report report{.match = "final",
                        .sponsor = "<b>zest",
                        .audience = audience_tally({{"first_half", 0, 10, 20}, {"half_time", 10, 10, 60}}),
                        .counts_deliveries = true};
  for (const util::json& session : util::json::parse(R"([
           {"member": "0000000000000001", "country": "GB", "language": "en", "impressions": [3, 1]},
           {"member": "0000000000000003", "country": "GB", "language": "en", "delivered": [0, 2]},
           {"impressions": [1]}, {"impressions": [1]},
           {"member": "0000000000000001", "country": "SE", "language": "en", "impressions": [5]}])")) {
    report.audience.add(session);
  }
  report.audience.close();
  return report;
}

TEST(sponsor_report, counts_a_member_once_in_each_row_and_deliveries_apart) {
  const std::string csv =
      report_table(small_report(), {{}, {period}, {country}, {period, language}}).to_csv();
  for (const char* row :
       {"total,,,,11,26,3,3.67,2,12,1", "period,first_half,,,10,20,3,3.33,0,0,0",
        "period,half_time,,,1,6,1,1.0,2,12,1", "country,,GB,,4,12,1,4.0,2,12,1",
        "country,,unknown,,2,4,2,1.0,0,0,0", "period+language,first_half,,en,8,16,1,8.0,0,0,0"}) {
    EXPECT_THAT(csv, HasSubstr(row));
  }
  EXPECT_THAT(small_report().audience.seconds_by_member(), ::testing::ElementsAre(2, 2, 22));
}

TEST(sponsor_report, known_issue_each_session_of_an_erased_member_counts_as_a_member) {
  audience_tally audience({{"whole_match", 0, 10, 20}});
  for (int joins = 0; joins < 2; ++joins) {
    audience.add({{"impressions", {1}}});
  }
  audience.close();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(audience.rows_by({}).front().acknowledged.members, 1), "");
}

TEST(sponsor_report, says_how_far_its_counts_of_members_may_be_out) {
  EXPECT_THAT(standing_of(small_report()),
              HasSubstr("whose 2 of the sessions were, so a count of members may be too high by up to 1."));
  EXPECT_THAT(standing_of({.audience = audience_tally({})}), Not(HasSubstr("too high")));
}

TEST(sponsor_report, a_sponsors_name_stays_text_in_the_page) {
  EXPECT_THAT(sponsor_page(small_report(), {}), AllOf(HasSubstr("&lt;b&gt;zest"), Not(HasSubstr("<b>zest"))));
}

}  // namespace
}  // namespace touchline::reporting
