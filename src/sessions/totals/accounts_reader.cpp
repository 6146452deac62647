#include "sessions/totals/accounts_reader.h"

#include <algorithm>

#include "cluster/lasting_decisions.h"
#include "sessions/client/join_lookup.h"
#include "sessions/client/member_erasure.h"
#include "sessions/client/member_record.h"
#include "sessions/totals/audience_survey.h"
#include "sessions/totals/interval_survey.h"
#include "sessions/totals/loss_detector.h"
#include "sessions/totals/session_export.h"

namespace touchline::sessions {
namespace {

/// For an edge's report to reach the origins, and their next map to come back, a few times over.
constexpr millis max_listing_ms = 4000;
constexpr millis listing_poll_ms = 50;

}  // namespace

std::optional<totals> readable_totals(const monotonic_totals& counted, const cluster::map_view& view,
                                      const cluster::cluster_clock& time, match_id match) {
  const std::optional<millis> now_ms = time.earliest_ms();
  std::optional<totals> found = now_ms ? counted.totals_of(match, *now_ms) : std::nullopt;
  return found && (found->is_final || !impressions_lost(view.map().losses(), match, std::nullopt))
             ? found
             : std::nullopt;
}

std::optional<totals> accounts_reader::totals_of(match_id match) const {
  return readable_totals(counted_, view_, time_, match);
}

std::optional<std::uint64_t> accounts_reader::lost(match_id match, std::optional<shard_id> shard) const {
  return impressions_lost(view_.map().losses(), match, shard);
}

void accounts_reader::runs_of(match_id match, bill_id bill, session_id session,
                              std::function<void(std::optional<std::vector<impression_run>>)> done) {
  session_client(quorum_).runs_of(match, bill, session, std::move(done));
}

void accounts_reader::revoke(match_id match, session_id session, std::function<void(bool)> done) {
  session_client(quorum_).end(
      match, session, 0,
      [this, match, session, done = std::move(done)](const std::optional<end_result>& result) {
        if (!result) {
          done(false);
          return;
        }
        const cluster::revoked_session entry = cluster::revocation_of(match, session);
        note_revoked(entry);
        await_listing([this, entry] { return !needs_listing(entry); }, done);
      });
}

bool accounts_reader::needs_listing(const cluster::revoked_session& session) const {
  return !cluster::is_revoked(view_, session) && !counted_.is_final(session.match()) &&
         !counted_.dropped(session.match());
}

const std::map<std::uint64_t, cluster::revoked_session>& accounts_reader::unlisted_revocations() {
  std::erase_if(unlisted_, [this](const auto& each) { return !needs_listing(each.second); });
  return unlisted_;
}

void accounts_reader::find_session(match_id match, member_layout layout, session_id session,
                                   lookup_callback done) {
  look_up_session(quorum_, match, layout.or_present(view_.map().shards_size()), session, std::move(done));
}

void accounts_reader::find_member(match_id match, member_layout layout, member_id member,
                                  lookup_callback done) {
  look_up_member(quorum_, match, layout.or_present(view_.map().shards_size()), member, std::move(done));
}

void accounts_reader::erase_member(match_id match, member_layout layout, member_id member, millis now_ms,
                                   erasure_callback done) {
  const auto ended = std::make_shared<std::vector<session_id>>();
  const auto list = [=, this](std::optional<std::size_t> forgotten) {
    if (forgotten.value_or(0) == 0) {
      done(forgotten);
      return;
    }
    const cluster::revocation_list erasure =
        cluster::next_entry(view_.map(), view_.pages(), cluster::erasure_key(member, match), true, now_ms);
    lasting_.add(erasure);
    const auto is_listed = [=, this] {
      return cluster::missing_from(view_.map(), view_.pages(), erasure).empty() &&
             std::ranges::none_of(*ended, [&](const session_id& each) {
               return needs_listing(cluster::revocation_of(match, each));
             });
    };
    await_listing(is_listed,
                  [=](bool listed) { done(listed ? std::optional(ended->size()) : std::nullopt); });
  };
  erase_member_record(
      quorum_, match, address_of(member, layout.or_present(view_.map().shards_size())), now_ms,
      [this, match, ended](session_id session) {
        ended->push_back(session);
        note_revoked(cluster::revocation_of(match, session));
      },
      [=, this](std::optional<std::size_t> count) {
        if (count) {
          forget_member(quorum_, shard_count({}), match, member, *ended, list);
        } else {
          done(count);
        }
      });
}

void accounts_reader::await_listing(const std::function<bool()>& is_listed, std::function<void(bool)> done,
                                    millis waited_ms) {
  if (const bool listed = is_listed(); listed || waited_ms >= max_listing_ms) {
    done(listed);
  } else {
    clock_.after(listing_poll_ms, [=, this, done = std::move(done)] {
      await_listing(is_listed, done, waited_ms + listing_poll_ms);
    });
  }
}

viewer_profile accounts_reader::unless_erased(viewer_profile viewer, match_id match,
                                              session_id session) const {
  if (!viewer.empty() && cluster::is_erased(view_, viewer.member, match, session)) {
    viewer.member = erased_member;
  }
  return viewer;
}

void accounts_reader::audience_of(match_id match, bill_id bill, const audience_query& query,
                                  std::uint64_t cursor,
                                  std::function<void(std::optional<audience_page>)> done) {
  read_audience_page(quorum_, shard_count(bill), match, bill.number, query, cursor,
                     [this, match, done = std::move(done)](std::optional<audience_page> page) {
                       if (page) {
                         for (audience_entry& each : page->sessions) {
                           each.viewer = unless_erased(each.viewer, match, each.session);
                         }
                       }
                       done(std::move(page));
                     });
}

void accounts_reader::viewer_of(match_id match, session_id session,
                                std::function<void(std::optional<viewer_profile>)> done) {
  read_viewer(quorum_, match, session, [this, match, session, done = std::move(done)](const auto& viewer) {
    done(viewer ? std::optional(unless_erased(*viewer, match, session)) : std::nullopt);
  });
}

void accounts_reader::sessions_of(match_id match, member_id member, audience_callback done) {
  survey_member(quorum_, shard_count({}), match, member,
                [this, match, member, done = std::move(done)](auto found) {
                  if (found) {
                    std::erase_if(*found, [&](const audience_entry& each) {
                      return cluster::is_erased(view_, member, match, each.session);
                    });
                  }
                  done(std::move(found));
                });
}

void accounts_reader::stretches_of(match_id match, bill_id bill,
                                   std::function<void(std::optional<stretch_table>)> done) {
  survey_stretches(quorum_, shard_count(bill), match, bill.number,
                   bill.number != 0 ? 0 : counted_.as_of_ms(match), std::move(done));
}

void accounts_reader::deliveries_of(match_id match, bill_id bill,
                                    std::function<void(std::optional<delivery_totals>)> done) {
  survey_deliveries(quorum_, shard_count(bill), match, bill, counted_.as_of_ms(match), std::move(done));
}

void accounts_reader::export_page(match_id match, bill_id bill, std::uint64_t cursor,
                                  std::function<void(std::optional<session_page>)> done) {
  wire::batch batch;
  batch.set_match(match);
  batch.set_bill(bill.number);
  batch.set_with_deliveries(bill.with_deliveries);
  read_export_page(quorum_, shard_count(bill), std::move(batch), cursor, std::move(done));
}

/// Before the first map, shard 0 is asked in vain, which is the right answer.
std::uint32_t accounts_reader::shard_count(bill_id bill) const {
  const auto in_map = static_cast<std::uint32_t>(view_.map().shards_size());
  return bill.number != 0 ? bill.shards : std::max({1U, in_map, counted_.shard_count()});
}

}  // namespace touchline::sessions
