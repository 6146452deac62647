#include "rehearsal/coordinator/coordinator.h"

#include <fmt/format.h>

#include <stdexcept>

#include "rehearsal/checker/latency_checker.h"
#include "rehearsal/coordinator/match_run.h"
#include "rehearsal/report/report.h"

namespace touchline::rehearsal {
namespace {

constexpr millis step_period_ms = 100;
constexpr millis progress_period_ms = 4000;
constexpr millis publisher_timeout_ms = 30'000;
/// A worker that can run stops waiting for its viewers' confirmations well before this.
constexpr millis leaving_timeout_ms = 60'000;

}  // namespace

class coordinator::state {
 public:
  state(io::loop& owner, coordinator_options options)
      : loop_(owner),
        options_(std::move(options)),
        settings_(resized(parse_scenario(options_.scenario_text, "the scenario"), options_.changes)),
        names_(options_.cluster, publishing::generate_catalogue(settings_.match)),
        server_(owner, options_.listen, names_.file().operator_token),
        http_(owner, {.tls = options_.tls}),
        matches_(make_matches()),
        workers_(matches_.front().workers),
        results_(matches_.front().results),
        context_(matches_.front().context),
        faults_(context_),
        sampler_(context_),
        step_timer_(owner),
        progress_timer_(owner) {}

  [[nodiscard]] std::uint16_t port() const { return server_.port(); }

  util::json run() {
    sampler_.scrape();
    step_timer_.every(step_period_ms, [this] { step(); });
    progress_timer_.every(progress_period_ms, [this] { show_progress(); });
    loop_.run();
    for (const match_run& match : matches_) {
      if (match.may_be_live && options_.own_cluster == nullptr) {
        fail(fmt::format("its match could not be ended; run `touchline end {}`", match.context.match));
      }
    }
    if (workers_.facts().start_ms() == 0) {
      throw std::runtime_error(failure_);
    }
    faults_.check_for_deaths();
    for (std::size_t index = 1; index < matches_.size(); ++index) {
      wire::counters_delta counted;
      matches_[index].results.drain(counted);
      results_.allow_more_notes();
      results_.merge(counted);
    }
    show_notes();
    return make_report(
        {context_, sampler_, matches_, faults_.history(), options_.workers, failure_, played_s_});
  }

  void abort(const std::string& why) {
    const bool again = !failure_.empty();
    fail(why);
    if (phase_ == phase::playing) {
      stop_playing();
    } else if (phase_ == phase::gathering || phase_ == phase::ending) {
      loop_.stop();
    } else if (again || phase_ == phase::starting) {
      end_matches();
    }
  }

 private:
  enum class phase : std::uint8_t {
    gathering,
    starting,
    playing,
    finishing_feed,
    last_responses,
    leaving,
    auditing,
    ending
  };

  std::deque<match_run> make_matches() {
    std::deque<match_run> matches;
    for (std::uint32_t index = 0; index <= settings_.other_matches; ++index) {
      matches.emplace_back(loop_, options_, settings_, index, names_, server_, http_);
    }
    return matches;
  }

  void fail(const std::string& why) {
    if (failure_.find(why) != std::string::npos) {
      return;
    }
    failure_ += (failure_.empty() ? "" : ", and ") + why;
    if (workers_.facts().start_ms() != 0) {
      context_.note(why);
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
    } else if (phase_ == phase::starting && waited_ms > publisher_timeout_ms) {
      abort("no origin took the first segment in 30 s; check that the cluster is healthy");
    } else if (phase_ == phase::playing && context_.seconds(loop_.wall_ms()) >= settings_.duration_s) {
      stop_playing();
    } else if (phase_ == phase::finishing_feed && waited_ms > publisher_timeout_ms) {
      fail("publishing failed: the origins did not take the last segments in 30 s");
      await_last_responses();
    } else if (phase_ == phase::last_responses && waited_ms > promised_video_ms + step_period_ms) {
      dismiss_viewers();
    } else if (phase_ == phase::leaving && (waited_ms > leaving_timeout_ms ||
                                            std::ranges::all_of(matches_, &match_run::workers_finished))) {
      audit();
    } else if (phase_ == phase::ending && matches_ending_ == 0) {
      loop_.stop();
    }
  }

  void gather() {
    const auto ready = [&](const match_run& match) {
      return match.workers.workers_at(wire::ready) == options_.workers;
    };
    if (!workers_.problem().empty() || workers_.workers_lost() > 0) {
      abort(workers_.problem().empty() ? "a worker went silent before the start" : workers_.problem());
    } else if (std::ranges::all_of(matches_, ready) &&
               loop_.wall_ms() >= options_.start_at_ms - lead_in_ms -
                                      (first_timed_segment(settings_) * segment_period_ms) -
                                      publishing_delay_ms(0)) {
      enter(phase::starting);
      for (std::size_t index = 0; index < matches_.size(); ++index) {
        loop_.after(publishing_delay_ms(index), [this, &match = matches_[index]] {
          if (phase_ == phase::ending) {
            return;
          }
          match.may_be_live = true;
          match.feed.emplace(
              match.context, options_.ladder.get(), [this] { start_playing(); },
              [this, &match](const std::string& error) { feed_ended(match, error); });
        });
      }
    }
  }

  /// The matches' phases are spread evenly over a period. The first starts last, since it sets second 0.
  [[nodiscard]] millis publishing_delay_ms(std::size_t index) const {
    const auto count = static_cast<millis>(matches_.size());
    return (count - 1 - static_cast<millis>(index)) * segment_period_ms / count;
  }

  void start_playing() {
    const auto on_started = [this](const match_run& match) {
      return match.workers.facts().segment_count() > first_timed_segment(settings_);
    };
    if (phase_ != phase::starting || !std::ranges::all_of(matches_, on_started)) {
      return;
    }
    enter(phase::playing);
    wire::update update;
    update.set_start_ms(workers_.facts().segment(first_timed_segment(settings_))->published_ms() +
                        lead_in_ms);
    context_.print(fmt::format("match {}: second 0 is at Unix ms {}", context_.match, update.start_ms()));
    server_.broadcast(update);
    faults_.begin(matches_.front().feed.value());
    loop_.after(std::max<millis>(workers_.facts().start_ms() - loop_.wall_ms(), 0), [this] {
      sampler_.begin();
      for (match_run& match : matches_) {
        if (!options_.peer) {
          match.totals.begin();
        }
      }
    });
  }

  void stop_playing() {
    enter(phase::finishing_feed);
    played_s_ = std::clamp(context_.seconds(loop_.wall_ms()), 0.0, settings_.duration_s);
    faults_.end();
    sampler_.end();
    for (match_run& match : matches_) {
      match.feed.value().publisher().finish();
    }
  }

  void feed_ended(match_run& match, const std::string& error) {
    if (phase_ > phase::finishing_feed) {
      return;
    }
    match.feed_ended = true;
    if (!error.empty()) {
      abort("publishing failed: " + error);
    }
    if (phase_ != phase::ending && std::ranges::all_of(matches_, &match_run::feed_ended)) {
      await_last_responses();
    }
  }

  void await_last_responses() {
    enter(phase::last_responses);
    wire::update update;
    update.set_feed_ended(true);
    server_.broadcast(update);
  }

  void dismiss_viewers() {
    enter(phase::leaving);
    sampler_.scrape();
    wire::update update;
    update.set_finish(true);
    server_.broadcast(update);
  }

  void audit() {
    enter(phase::auditing);
    const auto has_all_records = [](const match_run& match) { return match.workers.unfinished().empty(); };
    if (const auto lacking = std::ranges::find_if_not(matches_, has_all_records); lacking != matches_.end()) {
      fail(lacking->workers.unfinished() + ", so their last records are missing");
    } else if (results_.total(count::answers) == 0 && audience(settings_).slots() > 0) {
      fail(results_.total(count::joins) == 0 ? "no viewer was admitted" : "no viewer got a segment");
    } else if (longest_break_s(settings_) > 0 && !workers_.facts().advertising().has_latest_break()) {
      fail("no ad break began");
    }
    if (settings_.match.pixels && results_.total(count::decoded) == 0) {
      context_.conditions.emplace_back("no answer was decoded");
    }
    note_generator_lag();
    note_unjudged_time();
    for (match_run& match : matches_) {
      match.results.allow_more_notes();
      if (options_.peer) {
        audited();
      } else {
        match.totals.conclude(has_all_records(match), [this](std::size_t unread) {
          if (unread > 0) {
            fail(fmt::format("no node answered about {} of the sampled sessions", unread));
          }
          audited();
        });
      }
    }
  }

  void note_unjudged_time() {
    const match_facts& facts = context_.workers.facts();
    const millis now_ms = context_.loop.wall_ms();
    const millis unjudged_ms = now_ms - facts.start_ms() - facts.judged_ms(facts.start_ms(), now_ms);
    if (unjudged_ms > 0) {
      context_.conditions.push_back(
          fmt::format("delay was not judged for {} s, while most origins were down or recovering",
                      (unjudged_ms + 999) / 1000));
    }
  }

  void note_generator_lag() {
    constexpr millis notable_lag_ms = 30;
    const millis lag_ms = results_.total(timing::loop_lag).quantile(0.999).value_or(0);
    if (lag_ms > notable_lag_ms) {
      context_.conditions.push_back(
          fmt::format("the load generator was short of CPU: its loops were up to {} ms behind, and the waits "
                      "include that",
                      lag_ms));
    }
  }

  void audited() {
    if (++matches_audited_ == matches_.size() && phase_ == phase::auditing) {
      end_matches();
    }
  }

  void end_matches() {
    enter(phase::ending);
    for (match_run& match : matches_) {
      if (match.may_be_live) {
        ++matches_ending_;
        match.end([this] { --matches_ending_; });
      }
    }
  }

  void show_progress() {
    if (phase_ == phase::gathering) {
      context_.print(fmt::format("{} of {} workers are here",
                                 workers_.workers_at(wire::waiting) + workers_.workers_at(wire::ready),
                                 options_.workers));
    } else if (phase_ == phase::playing) {
      context_.print(progress_line());
    } else if (phase_ == phase::ending) {
      context_.print("waiting for an origin to end the match");
    } else if (phase_ >= phase::leaving) {
      context_.print(phase_ == phase::leaving ? "viewers are leaving"
                                              : "waiting for the last impressions to be counted");
    }
    show_notes();
  }

  [[nodiscard]] std::string progress_line() const {
    const segment_number checked = workers_.facts().segment_count() - 1;
    const histogram waits = results_.span(timing::headline, checked - std::min(checked, 2U), checked);
    const auto shown = [&](double share) {
      const std::optional<millis> wait_ms = waits.quantile(share);
      return wait_ms ? std::to_string(*wait_ms) : "-";
    };
    const totals_reading* totals = matches_.front().totals.audit().latest();
    return fmt::format(
        "{:6.1f} s {:8} viewers  wait p50 {:>4} p99 {:>4} max {:>4} ms  plain {}  refused {}  moved {}  "
        "hedged {}  counted {}  violations {}",
        context_.seconds(loop_.wall_ms()), server_.audience().viewers, shown(0.5), shown(0.99), shown(1),
        results_.total(count::plain), results_.total(count::joins_refused), results_.total(count::moves),
        results_.total(count::hedges), totals == nullptr ? 0 : totals->total, results_.violations());
  }

  void show_notes() {
    constexpr std::size_t max_notes = 200;
    constexpr millis notes_period_ms = 20'000;
    for (; notes_shown_ < results_.notes().size(); ++notes_shown_) {
      const counters::note& note = results_.notes()[notes_shown_];
      const auto kind = static_cast<std::size_t>(note.about);
      context_.print(fmt::format("  {} {}: {}", kind < violation_kinds ? "VIOLATION" : "note",
                                 topic_names.at(kind), note.text));
    }
    if (notes_shown_ < max_notes && loop_.now_ms() - notes_allowed_ms_ > notes_period_ms) {
      notes_allowed_ms_ = loop_.now_ms();
      results_.allow_more_notes();
    }
  }

  io::loop& loop_;
  coordinator_options options_;
  scenario settings_;
  name_table names_;
  worker_server server_;
  http::http_client http_;
  std::deque<match_run> matches_;
  // Of the first match, which has the happenings and sets the clock.
  worker_registry& workers_;
  counters& results_;
  coordinator_context& context_;
  fault_scheduler faults_;
  resource_sampler sampler_;
  util::timer step_timer_;
  util::timer progress_timer_;
  phase phase_ = phase::gathering;
  millis entered_ms_ = 0;
  millis notes_allowed_ms_ = 0;
  std::size_t notes_shown_ = 0;
  std::size_t matches_audited_ = 0;
  std::size_t matches_ending_ = 0;
  double played_s_ = 0;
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

void coordinator::abort(const std::string& why) {
  state_->abort(why);
}

}  // namespace touchline::rehearsal
