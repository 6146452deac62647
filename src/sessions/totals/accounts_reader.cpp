#include "sessions/totals/accounts_reader.h"

#include <algorithm>

#include "cluster/revocations.h"
#include "sessions/client/join_lookup.h"
#include "sessions/client/member_erasure.h"
#include "sessions/client/member_record.h"
#include "sessions/totals/audience_survey.h"
#include "sessions/totals/interval_survey.h"
#include "sessions/totals/loss_detector.h"
#include "sessions/totals/session_export.h"

namespace touchline::sessions {

std::optional<totals> accounts_reader::totals_of(match_id match) const {
  const std::optional<millis> now_ms = time_.earliest_ms();
  std::optional<totals> found = now_ms ? counted_.totals_of(match, *now_ms) : std::nullopt;
  return found && (found->is_final || !lost(match, std::nullopt)) ? found : std::nullopt;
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
        if (result) {
          note_revoked(cluster::revocation_of(match, session));
        }
        done(result.has_value());
      });
}

const std::map<std::uint64_t, cluster::revoked_session>& accounts_reader::unlisted_revocations() {
  std::erase_if(unlisted_, [this](const auto& each) {
    const match_id match = each.second.match();
    return cluster::is_revoked(view_.map(), each.second) || counted_.is_final(match) ||
           counted_.dropped(match);
  });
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
  erase_member_record(
      quorum_, match, address_of(member, layout.or_present(view_.map().shards_size())), now_ms,
      [this, match](session_id ended) { note_revoked(cluster::revocation_of(match, ended)); },
      [this, match, member, done = std::move(done)](std::optional<std::size_t> ended) {
        if (!ended) {
          done(ended);
          return;
        }
        forget_member(quorum_, shard_count({}), match, member,
                      [done, ended](bool stored) { done(stored ? ended : std::nullopt); });
      });
}

void accounts_reader::audience_of(match_id match, bill_id bill, const audience_query& query,
                                  std::uint64_t cursor,
                                  std::function<void(std::optional<audience_page>)> done) {
  read_audience_page(quorum_, shard_count(bill), match, bill.number, query, cursor, std::move(done));
}

void accounts_reader::viewer_of(match_id match, session_id session,
                                std::function<void(std::optional<viewer_profile>)> done) {
  read_viewer(quorum_, match, session, std::move(done));
}

void accounts_reader::sessions_of(match_id match, member_id member, audience_callback done) {
  survey_member(quorum_, shard_count({}), match, member, std::move(done));
}

void accounts_reader::stretches_of(match_id match, bill_id bill,
                                   std::function<void(std::optional<stretch_table>)> done) {
  survey_stretches(quorum_, shard_count(bill), match, bill.number,
                   bill.number != 0 ? 0 : counted_.as_of_ms(match), std::move(done));
}

void accounts_reader::deliveries_of(match_id match,
                                    std::function<void(std::optional<delivery_totals>)> done) {
  survey_deliveries(quorum_, shard_count({}), match, counted_.as_of_ms(match), std::move(done));
}

void accounts_reader::export_page(match_id match, bill_id bill, std::uint64_t cursor,
                                  std::function<void(std::optional<session_page>)> done) {
  wire::batch batch;
  batch.set_match(match);
  batch.set_bill(bill.number);
  read_export_page(quorum_, shard_count(bill), std::move(batch), cursor, std::move(done));
}

/// Before the first map, shard 0 is asked in vain, which is the right answer.
std::uint32_t accounts_reader::shard_count(bill_id bill) const {
  const auto in_map = static_cast<std::uint32_t>(view_.map().shards_size());
  return bill.number != 0 ? bill.shards : std::max({1U, in_map, counted_.shard_count()});
}

}  // namespace touchline::sessions
