// A line chart over time, as HTML that needs no script.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace touchline::charts {

/// Makes any text safe between tags and in quoted attributes.
std::string escape_html(std::string_view text);

struct plot_line {
  std::string name;
  std::vector<double> at_s;
  /// A missing value breaks the line.
  std::vector<std::optional<double>> values;
};

/// A happening, drawn behind the lines.
struct plot_band {
  std::string label;
  double from_s = 0;
  double to_s = 0;
};

struct plot {
  std::string title;
  std::vector<plot_line> lines;
  std::optional<double> limit;  // a dashed level, such as a goal
  std::string limit_name;
};

std::string draw(const plot& chart, const std::vector<plot_band>& bands, double duration_s);

}  // namespace touchline::charts
