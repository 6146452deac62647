#include "rehearsal/coordinator/coordinator.h"

#include <fmt/format.h>

#include <stdexcept>

#include "rehearsal/checker/latency_checker.h"
#include "rehearsal/coordinator/totals_poller.h"
#include "rehearsal/report/report.h"

namespace touchline::rehearsal {
namespace {

constexpr millis step_period_ms = 100;
constexpr millis progress_period_ms = 4000;
constexpr millis publisher_patience_ms = 30'000;
/// Servers stamp `complete_as_of` by clocks that the coordinator does not measure.
constexpr millis many_hosts_slack_ms = 250;

wire::plan make_plan(const coordinator_options& options, const scenario& play) {
  wire::plan plan;
  plan.set_scenario_text(options.scenario_text);
  plan.set_sites(play.network.sites);
  plan.set_machines(play.network.machines_per_site);
  plan.set_density(options.changes.density.value_or(1));
  plan.set_duration_s(play.duration_s);
  plan.set_cost(play.match.cost);
  plan.set_seed(play.seed);
  plan.set_match("rehearsal-" + util::to_hex(util::random_bytes(4)));
  plan.set_peer(options.peer);
  plan.set_measure_clocks(options.many_hosts);
  return plan;
}

}  // namespace

class coordinator::state {
 public:
  state(io::loop& owner, coordinator_options options)
      : loop_(owner),
        options_(std::move(options)),
        play_(resized(parse_scenario(options_.scenario_text, "the scenario"), options_.changes)),
        names_(options_.cluster, publishing::generate_catalogue(play_.match)),
        plan_(make_plan(options_, play_)),
        hub_(owner, options_.listen, options_.workers, plan_, names_, results_),
        http_(owner, {.tls = options_.tls}),
        show_{owner,
              play_,
              names_,
              plan_.match(),
              hub_,
              results_,
              {.tls = options_.tls},
              http_,
              options_.own_cluster,
              options_.say,
              options_.conditions},
        stage_(show_),
        meters_(show_),
        auditor_(show_, options_.many_hosts ? many_hosts_slack_ms : 0),
        step_timer_(owner),
        progress_timer_(owner) {}

  [[nodiscard]] std::uint16_t port() const { return hub_.port(); }

  util::json run() {
    meters_.scrape();
    step_timer_.every(step_period_ms, [this] { step(); });
    progress_timer_.every(progress_period_ms, [this] { show_progress(); });
    loop_.run();
    if (hub_.facts().start_ms() == 0) {
      throw std::runtime_error(failure_);
    }
    show_notes();
    return make_report(
        {show_, meters_, auditor_.audit(), stage_.history(), options_.workers, failure_.empty()});
  }

  void cut_short(const std::string& why) {
    const bool again = !failure_.empty();
    fail(why);
    if (phase_ == phase::playing) {
      wind_down();
    } else if (again || phase_ < phase::playing) {
      loop_.stop();
    }
  }

 private:
  enum class phase : std::uint8_t {
    gathering,
    lining_up,
    playing,
    going_off_air,
    last_answers,
    emptying,
    auditing
  };

  void fail(const std::string& why) {
    failure_ = why;
    if (hub_.facts().start_ms() != 0) {
      show_.conditions.push_back(why);
      show_.say(why);
    }
  }

  void enter(phase next) {
    phase_ = next;
    entered_ms_ = loop_.now_ms();
  }

  void step() {
    const millis waited_ms = loop_.now_ms() - entered_ms_;
    if (phase_ == phase::gathering) {
      gather();
    } else if (phase_ == phase::lining_up && waited_ms > publisher_patience_ms) {
      cut_short("no origin took the first segment in 30 s; check that the cluster is healthy");
    } else if (phase_ == phase::playing && show_.seconds(loop_.wall_ms()) >= play_.duration_s) {
      wind_down();
    } else if (phase_ == phase::going_off_air && waited_ms > publisher_patience_ms) {
      off_air("the origins did not take the last segments in 30 s");
    } else if (phase_ == phase::last_answers && waited_ms > promised_video_ms + step_period_ms) {
      send_everyone_home();
    } else if (phase_ == phase::emptying &&
               hub_.workers_at(wire::done) + hub_.workers_lost() == options_.workers) {
      audit();
    }
  }

  void gather() {
    if (!hub_.problem().empty() || hub_.workers_lost() > 0) {
      cut_short(hub_.problem().empty() ? "a worker went silent before the start" : hub_.problem());
    } else if (hub_.workers_at(wire::ready) == options_.workers &&
               loop_.wall_ms() >= options_.start_at_ms - lead_in_ms) {
      enter(phase::lining_up);
      feed_.emplace(show_, [this] { kick_off(); }, std::bind_front(&state::off_air, this));
    }
  }

  void kick_off() {
    enter(phase::playing);
    wire::news news;
    news.set_start_ms(hub_.facts().segment(0)->published_ms() + lead_in_ms);
    show_.say(fmt::format("match {}: second 0 is at Unix ms {}", show_.match, news.start_ms()));
    hub_.tell(std::move(news));
    stage_.begin(*feed_);
    loop_.after(std::max<millis>(hub_.facts().start_ms() - loop_.wall_ms(), 0), [this] {
      meters_.begin();
      if (!options_.peer) {
        auditor_.begin();
      }
    });
  }

  void wind_down() {
    enter(phase::going_off_air);
    stage_.end();
    meters_.end();
    feed_->publisher().finish();
  }

  void off_air(const std::string& error) {
    if (phase_ > phase::going_off_air) {
      return;
    }
    if (!error.empty()) {
      cut_short("publishing failed: " + error);
    }
    enter(phase::last_answers);
    wire::news news;
    news.set_off_air(true);
    hub_.tell(std::move(news));
  }

  void send_everyone_home() {
    enter(phase::emptying);
    meters_.scrape();
    wire::news news;
    news.set_finish(true);
    hub_.tell(std::move(news));
  }

  void audit() {
    enter(phase::auditing);
    results_.allow_more_notes();
    if (hub_.workers_lost() > 0) {
      fail(fmt::format("{} workers went silent, so their last records are missing", hub_.workers_lost()));
    } else if (results_.total(count::answers) == 0 && audience(play_).seats() > 0) {
      fail("no viewer got a segment");
    }
    note_generator_lag();
    if (options_.peer) {
      end_match();
    } else {
      auditor_.conclude([this] { end_match(); });
    }
  }

  void note_generator_lag() {
    constexpr millis telling_lag_ms = 30;
    const millis lag_ms = results_.total(timing::loop_lag).quantile(0.999).value_or(0);
    if (lag_ms > telling_lag_ms) {
      show_.conditions.push_back(
          fmt::format("the load generator was short of CPU: its loops were up to {} ms behind, and the waits "
                      "include that",
                      lag_ms));
    }
  }

  void end_match() {
    const std::vector<node_index>& origins = names_.origins();
    const auto healthy = std::ranges::find_if(origins, [&](node_index node) { return show_.healthy(node); });
    const std::string target = fmt::format("/v1/matches/{}/end", show_.match);
    const std::string header = fmt::format("Authorization: Bearer {}\r\n", names_.file().publisher_token);
    http_.send(names_.url(healthy == origins.end() ? origins.front() : *healthy),
               {.verb = "POST", .target = target, .headers = header},
               [this](const http::client_response&) { loop_.stop(); });
  }

  void show_progress() {
    if (phase_ == phase::gathering) {
      show_.say(fmt::format("{} of {} workers are here",
                            hub_.workers_at(wire::waiting) + hub_.workers_at(wire::ready), options_.workers));
    } else if (phase_ == phase::playing) {
      show_.say(progress_line());
    } else if (phase_ >= phase::emptying) {
      show_.say(phase_ == phase::emptying ? "viewers are leaving"
                                          : "waiting for the last impressions to be counted");
    }
    show_notes();
  }

  [[nodiscard]] std::string progress_line() const {
    const segment_number judged = hub_.facts().segment_count() - 1;
    const histogram waits = results_.span(timing::headline, judged - std::min(judged, 2U), judged);
    const auto shown = [&](double share) {
      const std::optional<millis> wait_ms = waits.quantile(share);
      return wait_ms ? std::to_string(*wait_ms) : "-";
    };
    const totals_reading* totals = auditor_.audit().latest();
    return fmt::format(
        "{:6.1f} s {:8} viewers  wait p50 {:>4} p99 {:>4} max {:>4} ms  plain {}  refused {}  moved {}  "
        "counted {}  violations {}",
        show_.seconds(loop_.wall_ms()), hub_.audience().viewers, shown(0.5), shown(0.99), shown(1),
        results_.total(count::plain), results_.total(count::joins_refused), results_.total(count::moves),
        totals == nullptr ? 0 : totals->total, results_.violations());
  }

  void show_notes() {
    constexpr std::size_t most_notes = 200;
    constexpr millis notes_period_ms = 20'000;
    for (; notes_shown_ < results_.notes().size(); ++notes_shown_) {
      const counters::note& note = results_.notes()[notes_shown_];
      const auto kind = static_cast<std::size_t>(note.about);
      show_.say(fmt::format("  {} {}: {}", kind < violation_kinds ? "VIOLATION" : "note",
                            topic_names.at(kind), note.text));
    }
    if (notes_shown_ < most_notes && loop_.now_ms() - notes_allowed_ms_ > notes_period_ms) {
      notes_allowed_ms_ = loop_.now_ms();
      results_.allow_more_notes();
    }
  }

  io::loop& loop_;
  coordinator_options options_;
  scenario play_;
  name_table names_;
  wire::plan plan_;
  counters results_;
  worker_registry hub_;
  http::http_client http_;
  coordinator_context show_;
  fault_scheduler stage_;
  resource_sampler meters_;
  totals_poller auditor_;
  std::optional<match_publisher> feed_;
  util::timer step_timer_;
  util::timer progress_timer_;
  phase phase_ = phase::gathering;
  millis entered_ms_ = 0;
  millis notes_allowed_ms_ = 0;
  std::size_t notes_shown_ = 0;
  std::string failure_;
};

coordinator::coordinator(io::loop& owner, coordinator_options options)
    : state_(std::make_unique<state>(owner, std::move(options))) {}

coordinator::~coordinator() = default;

std::uint16_t coordinator::port() const {
  return state_->port();
}

util::json coordinator::run() {
  return state_->run();
}

void coordinator::cut_short(const std::string& why) {
  state_->cut_short(why);
}

}  // namespace touchline::rehearsal
