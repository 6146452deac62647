touchline_embed(touchline_charts report_style tools/charts/report_page.css)
