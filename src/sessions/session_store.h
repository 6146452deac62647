// What an edge asks of the replicas: preferences under a lease, and impressions that cannot be lost.
// No callback runs before the call that took it returns, and each runs exactly once, within about 5 s.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "model/ad_decision.h"
#include "model/impression.h"
#include "model/stretches.h"
#include "model/types.h"
#include "sessions/model/audience.h"
#include "sessions/model/member_layout.h"

namespace touchline::sessions {

struct preferences {
  std::uint64_t version = 0;  // below 2^53, so that JSON keeps it whole
  combination choice;
  bool operator==(const preferences&) const = default;
};

struct impression_run {
  segment_number first = 0;
  segment_number last = 0;
  std::uint16_t sponsor = 0;
};

/// A write that carries no number is dropped if it has been at the edge for longer than this.
constexpr millis unnumbered_write_deadline_ms = 500;

struct attempt_id {
  std::uint64_t sender = 0;
  std::uint32_t number = 0;
};

struct change_request {
  combination choice;
  std::optional<attempt_id> attempt;
  millis arrived_ms = 0;  // monotonic: when it reached this machine, however long it then lay unread
  std::function<bool()> client_gone = [] { return false; };
  millis client_known_ms = 0;  // monotonic: until then, a client that has gone may not look it
  /// Nothing shows that the request is recent, so it gets `reserved` unless it is the session's first, or
  /// is numbered by the only sender that the session has had.
  bool may_be_old = false;
  std::optional<std::uint64_t> reserved_version;  // for this very choice, by an earlier request
};

enum class outcome : std::uint8_t {
  confirmed,
  no_quorum,      // a write may yet take effect, but never over a change that starts later
  too_late,       // dropped: its deadline passed, or its client went
  superseded,     // dropped: its sender has made a later attempt
  reserved,       // not written: its client must ask again, under the version that is given
  session_ended,  // or the match takes no more receipts
};

struct preferences_result {
  outcome status = outcome::no_quorum;
  preferences chosen;  // only if confirmed or reserved
};
using preferences_callback = std::function<void(const preferences_result&)>;

struct receipts_result {
  outcome status = outcome::no_quorum;
  std::vector<impression> confirmed;  // all that were given, less those from after the session's end
};
using receipts_callback = std::function<void(const receipts_result&)>;

enum class ads_status : std::uint8_t {
  no_quorum,
  undecided,
  offered,    // some replica has the decision, but another may yet stand
  stands,     // for good
  forgotten,  // the replicas have gone on to a later opportunity
};

struct ads_result {
  ads_status status = ads_status::no_quorum;
  ad_decision decision;  // if it is offered, or stands
  /// Of a read: the highest serial that has had a ballot. The session's lease here tells of any later one
  /// before it can give a break other ads than the house's. Nothing if the replicas cannot promise that.
  std::optional<std::uint32_t> balloted_serial;
};
using ads_callback = std::function<void(const ads_result&)>;
/// They are empty if no replica gave them.
using beacons_callback = std::function<void(const std::string&)>;
/// Each has a counter in the place of a sponsor, as in model/ad_play.h.
using ad_events_callback = std::function<void(const std::vector<impression>&)>;

struct end_result {
  /// From its end on, the session has no other impression and can get none, even at a replica that is silent.
  segment_ranges earned;

  [[nodiscard]] segment_number next_unearned() const { return earned.empty() ? 0 : earned.back().last + 1; }
};

struct admission_request {
  match_id match = 0;
  member_id member = 0;
  session_id session;
  std::uint32_t max_sessions = 0;
  member_layout layout;  // the same for every join of the match, and filled in
  segment_number newest = 0;
  segment_number first_receipt = 0;  // if no earlier session of the member has claimed it
  millis now_ms = 0;                 // cluster time
  millis segment_ms = segment_period_ms;
  bool rewinds = false;  // the match has an archive
};

enum class admission_status : std::uint8_t {
  admitted,
  too_many,  // the limit is taken up by joins that are newer than this one
  no_quorum,
};

struct admission_result {
  admission_status status = admission_status::no_quorum;
  segment_number first_receipt = 0;
  std::vector<session_id> ended;  // to make room
  segment_ranges claimed;         // as in session_claims
};

constexpr millis lease_ms = 3000;

enum class delivery_basis : std::uint8_t {
  delivered,   // its last byte reached the player
  redirected,  // the player was sent to a CDN for it, and has gone on to the next
};

/// A session that this machine serves. Small numbers, reused after detach().
using lease_id = std::uint32_t;

/// Of a session that has lately drawn several copies of the video: see replica/copy_counter.h.
struct sharing {
  std::uint32_t edges = 0;  // that it draws from
  std::uint32_t copies = 0;
  bool only_suspected = false;
};

class session_store {
 public:
  virtual ~session_store() = default;

  /// Starts keeping the session's preferences fresh. `just_joined` says that its URL has not been given out
  /// yet, so the first preferences hold without asking anyone. Otherwise, or if they have yet to hear
  /// that this machine is delivering, the replicas are asked at once.
  virtual lease_id attach(const session_claims& session, bool just_joined) = 0;
  /// Acknowledgements that are still queued are written all the same, unless they were waiting for a lease.
  virtual void detach(lease_id lease) = 0;

  /// Says who is watching. The replicas are told with the session's first draw or receipt here.
  virtual void describe(lease_id /*lease*/, const viewer_profile& /*viewer*/) {}
  /// The viewer has asked for a segment. Of a member's sessions, one that has not lately is ended first.
  virtual void note_fetch(lease_id lease) = 0;
  /// The viewer wants that segment's video, which is ready. A retry is 0 copies. The next round tells the
  /// replicas.
  virtual void note_draw(lease_id lease, segment_number number, std::uint32_t copies) = 0;
  /// Runs whenever a replica says so of a session that is served here, which it does in every round.
  virtual void on_sharing(std::function<void(lease_id, sharing)> handler) = 0;
  /// The viewer is still waiting for a late segment, so it is idle for no longer than one that watches.
  virtual void note_waiting(lease_id lease) = 0;
  /// `hung_up` says whether the viewer has closed its newest request unanswered, which counts as leaving.
  virtual void ask_if_hung_up(std::function<bool(lease_id)> hung_up) = 0;

  /// The preferences, if they may be written into a segment at this instant. Called once a viewer a segment.
  [[nodiscard]] virtual std::optional<preferences> leased(lease_id lease, millis now_ms) const = 0;
  /// From then on leased() has no answer, unless the lease is renewed. 0 if there is none to renew.
  [[nodiscard]] virtual millis lease_ends_ms(lease_id lease) const = 0;
  /// The newest known here, lease or no lease: good for predicting demand and nothing else.
  [[nodiscard]] virtual preferences last_known(lease_id lease) const = 0;
  /// The highest serial of an ad opportunity that a round has shown to have a ballot.
  [[nodiscard]] virtual std::uint32_t balloted_serial(lease_id /*lease*/) const { return 0; }
  /// The session has been ended, so leased() has no answer for good.
  [[nodiscard]] virtual bool ended(lease_id lease) const = 0;
  /// The replicas answer, but may have lost its choice. No machine has a lease for it until it chooses again.
  [[nodiscard]] virtual bool preferences_lost(lease_id lease) const = 0;
  /// Too many of its replicas have sent this machine nothing for 2 s since it asked. Until then they may only
  /// be slow.
  [[nodiscard]] virtual bool replicas_silent(lease_id lease) const = 0;
  /// For how long that replica has left this machine's requests unanswered, if it has.
  [[nodiscard]] virtual millis unanswered_ms(node_id /*replica*/) const { return 0; }
  /// Asks the replicas if need be, with others. True as soon as leased() has an answer; false after 400 ms.
  virtual void refresh(lease_id lease, std::function<void(bool)> done) = 0;
  /// Runs when last_known() or ended() changes.
  virtual void on_change(std::function<void(lease_id)> handler) = 0;

  /// Queues it for the next round, which normally ends before the next segment is due. Without a lease it
  /// first waits for one. A repeat takes no room.
  virtual void acknowledge(lease_id lease, impression seen) = 0;
  /// Appends the numbers confirmed since the last call. Called once a viewer a segment.
  virtual void take_confirmed(lease_id lease, std::vector<segment_number>& out) = 0;

  // These need no lease.
  /// If the viewer is served here, its very next segment shows a confirmed change.
  virtual void change(const session_claims& session, change_request request, preferences_callback done) = 0;
  virtual void read(const session_claims& session, preferences_callback done) = 0;
  virtual void record(const session_claims& session, std::vector<impression> seen,
                      receipts_callback done) = 0;
  /// A segment is about to be sent, and may reach the player before this machine hears of that. While the
  /// result lives, which may be longer than this store, the match's deliveries are incomplete.
  [[nodiscard]] virtual std::shared_ptr<void> expect_delivery(match_id match, session_id session) = 0;
  /// The segment has reached the player, with the sponsor in the picture. It is stored within about a second,
  /// or after any outage. `on_stored` runs up to 5 s after that.
  virtual void note_delivery(match_id match, session_id session, impression delivered,
                             std::function<void()> on_stored = nullptr,
                             delivery_basis basis = delivery_basis::delivered) = 0;
  /// The session gets no more leases, and no new impression from segment `from` on. It keeps those that it
  /// has. Nothing means that no majority stored the end.
  virtual void end(match_id match, session_id session, segment_number from,
                   std::function<void(std::optional<end_result>)> done) = 0;
  /// Counts a new session against its member's limit, and ends others of theirs if need be.
  virtual void admit(const admission_request& request, std::function<void(const admission_result&)> done) = 0;
  virtual void read_ads(const session_claims& session, ad_opportunity at, ads_callback done) = 0;
  /// Makes a decision stand, which is `offer` unless another came first. It never ends as undecided or
  /// offered.
  virtual void settle_ads(const session_claims& session, ad_opportunity at, ad_decision offer,
                          ads_callback done) = 0;
  /// These two wait their turn in a budget of bytes, so they can take longer. Nothing confirms a copy.
  virtual void store_beacons(const session_claims& session, beacons_id id, std::string beacons,
                             std::function<void()> sent) = 0;
  virtual void fetch_beacons(const session_claims& session, beacons_id id, beacons_callback done) = 0;
  /// The ad events of that break that the session's stored set counts, and that no edge has taken before.
  virtual void take_ad_events(match_id match, session_id session, segment_range of_break,
                              ad_events_callback done) = 0;
  /// The viewer has left. The session can resume, but it is the first to be ended to make room.
  virtual void depart(const session_claims& session) = 0;

  /// Whether the match's totals are final. Nothing while this machine has none for it.
  [[nodiscard]] virtual std::optional<bool> is_final(match_id match) const = 0;
};

/// Names the copy of every session's runs from which final totals were added up: see totals/bill_writer.h.
struct bill_id {
  std::uint32_t number = 0;      // 0 is no bill, and stands for the runs as they are now
  std::uint32_t shards = 0;      // that the network had then
  bool with_deliveries = false;  // the match bills them, so they are in the copy and in exports
};

/// Counts by stretch of the match, then by sponsor.
using stretch_table = std::vector<std::vector<std::uint64_t>>;

/// Segments that were not acknowledged, on each basis.
struct delivery_totals {
  std::vector<std::uint64_t> by_sponsor;
  bool incomplete = false;  // an edge has yet to store some, or did not before it stopped
  std::vector<std::uint64_t> redirected;
  std::uint64_t missing_viewer_s = 0;  // the most watching that those edges' unstored deliveries can be from
  // Only as the replicas have just given them.
  stretch_table stretches;
  stretch_table redirected_stretches;
};

struct totals {
  std::vector<std::uint64_t> by_sponsor;  // by catalogue index; may be shorter than the catalogue
  millis complete_as_of_ms = 0;
  bool is_final = false;      // stored, and the same at every node for good
  bill_id bill;               // none unless they are final, nor if format 2 made them so
  delivery_totals delivered;  // with a bill
};

std::vector<std::uint64_t> sum_of(const stretch_table& counted);

struct session_runs {
  session_id session;
  std::vector<impression_run> runs;
  // Only with_deliveries.
  std::vector<impression_run> delivered;
  std::vector<impression_run> redirected;
};

struct session_page {
  std::vector<session_runs> sessions;
  std::optional<std::uint64_t> next;  // the next page's cursor
};

/// How many sessions were ended. Nothing means that some replicas did not answer.
using erasure_callback = std::function<void(std::optional<std::size_t>)>;
/// Whether it was found. Nothing if too few replicas answered.
using lookup_callback = std::function<void(std::optional<bool>)>;

/// What operators read, at an edge or an origin.
class accounts {
 public:
  virtual ~accounts() = default;

  /// Nothing if this node cannot tell, or if impressions were lost before the totals were final.
  [[nodiscard]] virtual std::optional<totals> totals_of(match_id match) const = 0;
  /// At least this many of the match's impressions have been lost, in the one shard or in all. 0 means
  /// that some may have been.
  [[nodiscard]] virtual std::optional<std::uint64_t> lost(match_id match,
                                                          std::optional<shard_id> shard) const = 0;

  // These ask the replicas, and give the bill, or else what they hold now. Nothing means that a shard did
  // not answer, or has not all of the bill.
  /// It asks every shard, so it is for occasional use.
  virtual void stretches_of(match_id match, bill_id bill,
                            std::function<void(std::optional<stretch_table>)> done) = 0;
  /// So does this.
  virtual void deliveries_of(match_id match, bill_id bill,
                             std::function<void(std::optional<delivery_totals>)> done) = 0;
  /// Some of the sessions that have impressions. The first cursor is 0, and no session is on two pages.
  virtual void export_page(match_id match, bill_id bill, std::uint64_t cursor,
                           std::function<void(std::optional<session_page>)> done) = 0;
  virtual void runs_of(match_id match, bill_id bill, session_id session,
                       std::function<void(std::optional<std::vector<impression_run>>)> done) = 0;

  /// Some of the sessions that the query asks for. Cursors are as for export_page.
  virtual void audience_of(match_id match, bill_id bill, const audience_query& query, std::uint64_t cursor,
                           std::function<void(std::optional<audience_page>)> done) = 0;
  /// The profile is empty if the session has fetched no video.
  virtual void viewer_of(match_id match, session_id session,
                         std::function<void(std::optional<viewer_profile>)> done) = 0;
  /// Each of the member's sessions that has fetched video, ended or not. It asks every shard.
  virtual void sessions_of(match_id match, member_id member, audience_callback done) = 0;

  /// Whether the session has joined the match, and no later join or erasure has ended it.
  virtual void find_session(match_id match, member_layout layout, session_id session,
                            lookup_callback done) = 0;
  /// Whether the member has such a session.
  virtual void find_member(match_id match, member_layout layout, member_id member, lookup_callback done) = 0;

  /// Ends the session, and refuses every receipt that it has not had counted. False if no majority stored
  /// that.
  virtual void revoke(match_id match, session_id session, std::function<void(bool)> done) = 0;
  /// Revokes the member's sessions in the match, and forgets whose they were. `now_ms` is cluster time.
  virtual void erase_member(match_id match, member_layout layout, member_id member, millis now_ms,
                            erasure_callback done) = 0;
};

}  // namespace touchline::sessions
