#include "origin/node.h"

#include <fmt/format.h>
#include "admin/origin_status.h"
#include "admin/routes.h"
#include "feed/origin/feed_publisher.h"
#include "model/deliveries.h"
#include "origin/archive/bucket_shelf.h"
#include "origin/archive/origin_archive.h"
#include "origin/backup_routes.h"
#include "origin/controller/cluster_routes.h"
#include "origin/core_usage.h"
#include "origin/encoder/status.h"
#include "origin/etcd/etcd_store.h"
#include "origin/etcd/origin_witness.h"
#include "origin/ingest/publishing.h"
#include "origin/ingest/requests/ad_requests.h"
#include "origin/ingest/requests/requests.h"
#include "origin/ingest/routes/routes.h"
#include "origin/keys/key_supplier.h"
#include "origin/lost_matches.h"
#include "origin/replay_goals.h"
#include "origin/restart_routes.h"
#include "origin/stored_key_state.h"
#include "origin/totals_finalizer.h"
#include "origin/totals_floor.h"
#include "placement/load_aggregator.h"
#include "sessions/origin_sessions.h"

namespace touchline::origin {
namespace {

constexpr std::size_t max_connections = 4096;

/// The renditions of a ladder arrive together.
constexpr unsigned verifier_threads = 3;

/// So that one key service that hangs does not hold up the creation of every match.
constexpr unsigned key_fetcher_threads = 2;

/// Each may be waiting for a bucket.
constexpr unsigned archive_threads = 8;

offload onto(io::workers& thread) {
  return [&thread](std::function<void()> job, std::function<void()> done) {
    thread.run(std::move(job), std::move(done));
  };
}

class node {
 public:
  node(const cluster::node_context& context, const cluster::peer_stores& named,
       const cluster::store_change& change_store)
      : secrets_(context.settings.secrets),
        view_(context.view),
        peers_(context.peers),
        time_(context.time),
        disk_writer_(context.loop, 1, "disk-writer"),
        disk_reader_(context.loop, 1, "disk-reader"),
        video_worker_(context.loop, 1, "sealer"),
        event_worker_(context.loop, 1, "event-parser"),
        checkpoint_worker_(context.loop, 1, "checkpointer"),
        verifiers_(context.loop, verifier_threads, "verifier"),
        key_fetchers_(context.loop, key_fetcher_threads, "key-fetcher"),
        ad_encoder_(context.loop, 1, "ad-encoder"),
        archive_readers_(context.loop, archive_threads, "archive-reader"),
        archive_writers_(context.loop, archive_threads, "archive-writer"),
        archive_uploaders_(context.loop, context.settings.archive.url.empty() ? 0 : 2 * archive_threads,
                           "uploader"),
        etcd_(context, named, change_store),
        content_keys_(context.loop, secrets_, onto(key_fetchers_),
                      key_service_over_http(context.settings.key_service)),
        publishing_(context.loop, context.time, context.peers, context.view, etcd_, context.settings.data_dir,
                    {onto(disk_writer_), onto(disk_reader_), onto(video_worker_), onto(event_worker_),
                     onto(checkpoint_worker_), onto(verifiers_)},
                    {.check_wrapping_keys = [this] { return status_.check_wrapping_keys(); },
                     .content_keys = &content_keys_,
                     .ad_encoder = onto(ad_encoder_),
                     .delivery = [this](const model::match_info& match) { return delivery_of(match); },
                     .busy_share = [cores = core_usage()]() mutable { return cores.busy_share(); }}),
        archive_(context.loop, context.peers, publishing_,
                 {context.settings.data_dir,
                  open_bucket(context.settings.archive, context.settings.owner.cluster_id),
                  context.settings.archive.mbit_s, onto(archive_readers_), onto(archive_writers_),
                  onto(archive_uploaders_)}),
        shipper_(context, publishing_.feed()),
        ledger_(sessions::make_origin_sessions(context, shipper_)),
        witness_(context, etcd_, shipper_, *ledger_),
        lost_(context.loop, context.time, publishing_.feed(), [this] { return ledger_->highest_match(); }),
        finalizer_(context.loop, context.time, publishing_.feed(), publishing_.requests(), *ledger_),
        billable_(context.loop, ledger_->impressions()),
        goals_(context.loop, publishing_.feed(), publishing_.requests(), billable_),
        floor_(context.loop, context.time, etcd_, publishing_.feed(), *ledger_),
        loads_(context.loop, context.view, shipper_),
        status_(context.loop, context.time, context.view, shipper_, status_facts(context)),
        key_state_(context.loop, context.view.self(), etcd_, status_),
        map_(
            context, etcd_, shipper_,
            [this](cluster::cluster_map& next) {
              const bool recorded = status_.record_wrapping_keys(next);
              return ledger_->revise(next) || recorded;
            },
            [this](shard_id shard, node_id machine) { return ledger_->is_intact(shard, machine); },
            [this] { return status_.hears_most_origins(); }),
        publishing_routes_(context.settings.secrets, publishing_.requests()),
        backups_(context.settings, etcd_, publishing_.feed(), archive_.store(), context.view.pages()),
        sign_in_(context),
        operator_routes_(context.settings.secrets, sign_in_, ledger_->impressions(), facts()),
        server_(
            context.loop,
            {.listen = context.settings.listen,
             .max_connections = max_connections,
             .max_body_bytes = max_body_bytes,
             .max_buffered_bytes = 2 * max_creative_bytes,
             .hold_timeout_ms = max_encoding_ms,
             .certificate_file = context.settings.certificate_file,
             .key_file = context.settings.key_file,
             .certificate_use = {context.settings.public_host, context.settings.ca_file},
             .time_ms = [&time = context.time] { return time.now_ms(); }},
            [this](const http::request& request, http::response_handle reply) { handle(request, reply); }) {
    publishing_routes_.attach(server_, status_.required());
  }

 private:
  using match_user = std::function<void(const model::match_info&)>;

  void handle(const http::request& request, const http::response_handle& reply) {
    if (admin::refuse_doubtful_token(request, reply, status_.required())) {
      return;
    }
    if (!publishing_routes_.handle(request, reply) && !map_.handle(request, reply) &&
        !backups_.handle(request, reply) && !handle_restart_lease(secrets_, etcd_, request, reply)) {
      operator_routes_.handle(request, reply);
    }
  }

  [[nodiscard]] packages::delivery_so_far delivery_of(const model::match_info& match) {
    sessions::totals counted = billable_.of(match).value_or(sessions::totals{});
    return {std::move(counted.by_sponsor), counted.complete_as_of_ms, status_.audiences_of(match.id())};
  }

  [[nodiscard]] std::string problem() const {
    if (status_.missed_a_rotation()) {
      return std::string(admin::retired_keys_problem);
    }
    if (const rpc::peer_protocols foreign = peers_.foreign_peers();
        !foreign.empty() && !status_.hears_most_origins()) {
      return fmt::format("This origin is refused by the others: {}.",
                         admin::protocol_problem(view_, foreign));
    }
    if (std::string wrong_clock = shipper_.clock_problem(); !wrong_clock.empty()) {
      return wrong_clock;
    }
    if (std::string unusable = etcd_.problem(); !unusable.empty()) {
      return unusable;
    }
    if (!publishing_.healthy() || view_.map().epoch() == 0 || !status_.required().leased()) {
      return "This origin is catching up, or etcd does not answer it. Use another, or wait.";
    }
    // Whoever restarts machines in turn takes health for leave to stop the next.
    if (!archive_.has_caught_up()) {
      return "This origin is checking or fetching the archive. Stop no other origin machine.";
    }
    return etcd_.own_member_is_joining()
               ? "This machine's etcd member has yet to join the others. Stop no other origin machine."
               : "";
  }

  admin::node_facts facts() {
    return {
        .problem = [this] { return problem(); },
        .time = time_,
        .view = view_,
        .with_match = [this](std::string_view name, freshness needed, http::response_handle reply,
                             const match_user& use) { with_match(std::string(name), needed, reply, use); },
        .matches_age_ms = [this] { return publishing_.feed().age_ms(); },
        .status = [this](http::response_handle reply) { status_.serve(reply); },
        .machines = [this] { return status_.machines(); },
        .read_blob = std::bind_front(&metadata_cache::read, &publishing_.feed())};
  }

  void with_match(const std::string& name, freshness needed, const http::response_handle& reply,
                  const match_user& use) {
    publish_queue& requests = publishing_.requests();
    requests.submit(look_up_match(requests, name, needed),
                    [this, name, reply, use](const publish_result& result) {
                      if (result.status == 200) {
                        use(publishing_.feed().match(name)->video().info());
                      } else {
                        reply.problem(result.status, result.text);
                      }
                    });
  }

  admin::origin_facts status_facts(const cluster::node_context& context) {
    return {.keys = context.settings.secrets,
            .problem = [this] { return problem(); },
            .disk_failing = [this] { return publishing_.disk_failing(); },
            .etcd_members = etcd_.members(),
            .current = [this] { return publishing_.feed().current(); },
            .matches = [this] { return match_figures(); },
            .last_heard_ms = [this](node_id edge) { return shipper_.last_heard_ms(edge); },
            .report_to_origins =
                [this](std::string bytes) {
                  shipper_.report_to_origins(cluster::topic::status, std::move(bytes));
                },
            .round_trip_ms = [this] { return shipper_.origin_round_trip_ms(); },
            .video_problems = [this] { return video_problems(); },
            .foreign_peers = [this] { return peers_.foreign_peers(); }};
  }

  [[nodiscard]] std::vector<std::string> video_problems() const {
    std::vector<std::string> found = archive_.problems();
    if (view_.map().epoch() != 0 && shipper_.hears_unknown_edge()) {
      found.emplace_back(
          "edges that the cluster map lacks are running, and serve nobody; run 'touchline add'");
    }
    if (std::string lost = witness_.problem(); !lost.empty()) {
      found.push_back(std::move(lost));
    }
    if (publishing_.verifies_too_slowly()) {
      found.push_back(fmt::format(
          "{} cannot verify video as fast as it plays; give it more cores, or send fewer renditions",
          view_.node(view_.self()).name()));
    }
    if (const lack_counts& files = publishing_.lacking_files();
        files[lack::lost] + files[lack::out_of_reach] > 0) {
      found.push_back(fmt::format("no origin in reach has {} files of recent video",
                                  files[lack::lost] + files[lack::out_of_reach]));
    }
    return found;
  }

  std::vector<admin::match_figures> match_figures() {
    std::vector<admin::match_figures> figures;
    for (const auto& [id, match] : publishing_.feed().matches()) {
      const std::optional<feed::match_head>& complete = match.complete_head();
      if (!complete || complete->info.deleted()) {
        continue;
      }
      const feed::match_head& head = *complete;
      const encoder_status encoder = encoder_status_of(match.video());
      const std::optional<sessions::totals> totals = ledger_->impressions().totals_of(head.info.id());
      figures.push_back({.id = head.info.id(),
                         .name = head.info.name(),
                         .segments = head.next,
                         .ended = head.info.ended_ms() != 0,
                         .newest = publishing_.feed().find(head.info.id(), head.next - 1),
                         .lag_ms = encoder.present ? std::optional(encoder.lag_ms) : std::nullopt,
                         .left_out = encoder.left_out,
                         .totals_as_of_ms = totals ? std::optional(totals->complete_as_of_ms) : std::nullopt,
                         .totals_final = totals && totals->is_final,
                         .counts_deliveries = model::counts_deliveries(head.info.choices())});
      if (const auto& newest = figures.back().newest) {
        figures.back().goes_without = admin::missing_features(head.info.choices(), *newest);
      }
      figures.back().twin_takeovers = match.video().twin_takeovers();
      for (const overlay::event_source& each : match.events().sources()) {
        figures.back().event_feeds.push_back(
            {each.name(), each.batches(), each.first_heard_ms(), each.last_heard_ms(), each.subjects()});
      }
    }
    return figures;
  }

  const cluster::keys& secrets_;
  const cluster::map_view& view_;
  const rpc::transport& peers_;
  const cluster::cluster_clock& time_;
  io::workers disk_writer_;
  io::workers disk_reader_;
  io::workers video_worker_;
  io::workers event_worker_;
  io::workers checkpoint_worker_;
  io::workers verifiers_;
  io::workers key_fetchers_;
  io::workers ad_encoder_;
  io::workers archive_readers_;
  io::workers archive_writers_;
  io::workers archive_uploaders_;
  etcd_store etcd_;
  key_supplier content_keys_;
  publishing publishing_;
  origin_archive archive_;
  feed::feed_publisher shipper_;
  std::unique_ptr<sessions::origin_sessions> ledger_;
  origin_witness witness_;
  lost_matches lost_;
  totals_finalizer finalizer_;
  sessions::billable_totals billable_;
  replay_goals goals_;
  totals_floor floor_;
  placement::load_aggregator loads_;
  admin::origin_status status_;
  stored_key_state key_state_;
  cluster_routes map_;
  publishing_routes publishing_routes_;
  backup_routes backups_;
  auth::sign_in sign_in_;
  admin::routes operator_routes_;
  http::http_server server_;
};

}  // namespace

int run(const cluster::node_context& context, const cluster::peer_stores& named,
        const cluster::store_change& change_store) {
  node origin(context, named, change_store);
  context.loop.run();
  return 0;
}

}  // namespace touchline::origin
