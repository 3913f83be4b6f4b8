module github.com/verdict-project/verdict

go 1.26
