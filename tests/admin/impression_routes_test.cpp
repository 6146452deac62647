// What a node answers of impressions before it has heard any totals.
#include "admin/impression_routes.h"

#include <gtest/gtest.h>

#include "admin/audience_routes.h"
#include "sessions/model/receipt_window.h"
#include "support/recorded_reply.h"
#include "util/json.h"

namespace touchline::admin {
namespace {

struct accounts_without_totals : sessions::accounts {
  [[nodiscard]] std::optional<sessions::totals> totals_of(match_id) const override { return std::nullopt; }
  [[nodiscard]] std::optional<std::uint64_t> lost(match_id, std::optional<shard_id>) const override {
    return std::nullopt;
  }
  void runs_of(match_id, sessions::bill_id, session_id,
               std::function<void(std::optional<std::vector<sessions::impression_run>>)> done) override {
    done(std::vector<sessions::impression_run>{});
  }
  void stretches_of(match_id, sessions::bill_id,
                    std::function<void(std::optional<sessions::stretch_table>)>) override {}
  void deliveries_of(match_id, sessions::bill_id,
                     std::function<void(std::optional<sessions::delivery_totals>)>) override {}
  void export_page(match_id, sessions::bill_id, std::uint64_t,
                   std::function<void(std::optional<sessions::session_page>)>) override {}
  void audience_of(match_id, sessions::bill_id, const sessions::audience_query&, std::uint64_t,
                   std::function<void(std::optional<sessions::audience_page>)>) override {}
  void viewer_of(match_id, session_id,
                 std::function<void(std::optional<sessions::viewer_profile>)>) override {}
  void sessions_of(match_id, member_id, sessions::audience_callback) override {}
  void find_session(match_id, sessions::member_layout, session_id, sessions::lookup_callback) override {}
  void find_member(match_id, sessions::member_layout, member_id, sessions::lookup_callback) override {}
  void revoke(match_id, session_id, std::function<void(bool)>) override {}
  void erase_member(match_id, sessions::member_layout, member_id, millis,
                    sessions::erasure_callback) override {}
};

TEST(ImpressionRoutes, AMatchWithAdsReportsDeliveriesWhateverItsCompositor) {
  struct billed_accounts final : accounts_without_totals {
    [[nodiscard]] std::optional<sessions::totals> totals_of(match_id) const override {
      return sessions::totals{.is_final = true, .bill = {1, 1}};
    }
  } accounts;
  model::match_info match;
  match.mutable_choices()->mutable_advertising()->add_creatives();
  testing::recorded_reply reply;
  serve_impressions(accounts, match, 1, 0, {.with_deliveries = true}, {reply, 0});
  EXPECT_TRUE(util::json::parse(reply.body).contains("delivered"));
}

TEST(ImpressionRoutes, ASessionThatWasErasedBeforeItsFirstVideoHasNoLanguage) {
  struct erased_accounts final : accounts_without_totals {
    void audience_of(match_id, sessions::bill_id, const sessions::audience_query&, std::uint64_t,
                     std::function<void(std::optional<sessions::audience_page>)> done) override {
      done(sessions::audience_page{{{.viewer = {sessions::erased_member}},
                                    {.viewer = {sessions::erased_member}, .impressions = {1}},
                                    {.viewer = {.member = sessions::erased_member, .language = 1}}}});
    }
  } accounts;
  model::match_info match;
  match.mutable_choices()->add_languages("en");
  match.mutable_choices()->add_languages("sv");
  std::string languages;
  read_audience(accounts, match, {}, {}, [&](const std::optional<util::json>& page) {
    for (const util::json& session : page.value().at("sessions")) {
      languages += session.value("language", "none") + " ";
    }
  });
  EXPECT_EQ(languages, "none en sv ");
}

TEST(ImpressionRoutes, ASessionIsReadWithoutTotalsOnlyWhileItsMatchCannotHaveABill) {
  model::match_info match;
  match.set_ended_ms(1);
  const auto status_at = [&](millis now_ms) {
    accounts_without_totals accounts;
    testing::recorded_reply reply;
    serve_impressions(accounts, match, now_ms, 0, {.wants = impression_query::subject::one_session},
                      {reply, 0});
    return reply.status;
  };
  EXPECT_EQ(status_at(sessions::receipt_window_ms), 200);
  EXPECT_EQ(status_at(2 * sessions::receipt_window_ms), 503);
}

}  // namespace
}  // namespace touchline::admin
